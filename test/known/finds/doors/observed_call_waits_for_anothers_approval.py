"""Observe-only, OpenAI Agents SDK: a call that needs no approval is held, and a person is asked to approve it.

One turn books a room and buys an upgrade. Only the upgrade needs approval. The framework alone books the room at
once, and asks about the upgrade. The application knows only of that question: it shows it, and applies the person's
"no" to the run's interruptions. With the adapter in observe-only mode the room is held back too, so it is never
booked.

Right: every call goes out once its guard has passed, so the room is booked before the pause, and one approval is
asked for. `--control` runs the framework alone."""

from lib.rig import CONTROL, main, with_python

with_python("openai-agents>=0.30,<1")
import asyncio

import agents
import intentledger as il
from agents.testing import ModelStep, ScriptedModel, assistant_message, function_call
from intentledger.openai_agents import agent_tools, run_agent
from lib.pykit import fencing, own_key, shop

agents.set_tracing_disabled(True)


def respond(call):
    if any(item.get("type") == "function_call_output" for item in call.input):
        return [assistant_message("That is all.")]
    return [
        function_call("book", {"hotel": "Harbour"}, call_id="1"),
        function_call("upgrade", {"cents": 9000}, call_id="2"),
    ]


async def run(books):
    hotel = fencing("hotel")
    if CONTROL:

        def book(hotel: str):
            return shop("sell", key=own_key(), what="room")

        def upgrade(cents: int):
            return shop("sell", key=own_key(), what="upgrade")
    else:

        @il.protect(provider=hotel, intent=il.Intent("lodging"))
        def book(grant, hotel: str):
            return shop("sell", key=grant.token, what="room")

        @il.protect(provider=hotel, intent=il.Intent("upgrade"))
        def upgrade(grant, cents: int):
            return shop("sell", key=grant.token, what="upgrade")

    tools = [agents.function_tool(book), agents.function_tool(upgrade, needs_approval=True)]
    agent = agents.Agent(
        "planner", model=ScriptedModel([ModelStep.respond(respond)] * 5), tools=tools if CONTROL else agent_tools(tools)
    )
    async with il.AsyncLedger(observe_only=True) as ledger:

        async def invoke(given):
            return (
                await agents.Runner.run(agent, given)
                if CONTROL
                else (await run_agent(ledger, agent, given, task="trip-1", step="hotel")).native
            )

        paused = await invoke("Book a room, and upgrade it.")
        asked, at_pause = [item.name for item in paused.interruptions], len(books.sold(what="room"))
        state = paused.to_state()
        for item in state.get_interruptions():
            state.reject(item)
        await invoke(state)
    return asked, at_pause, len(books.sold(what="room"))


def scenario(rig):
    rig.cluster()
    asked, at_pause, at_end = asyncio.run(run(rig.shop()))
    seen = f"approval was asked for {asked}; rooms at the pause: {at_pause}, and at the end: {at_end}"
    print(seen)
    return seen if (asked, at_pause, at_end) != (["upgrade"], 1, 1) else None


main(scenario)
