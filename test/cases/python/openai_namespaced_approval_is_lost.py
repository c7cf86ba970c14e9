"""OpenAI Agents SDK: a booking and its charge are in a `tool_namespace`, and a person approves both.
Right: the resume makes both."""

import asyncio

import agents
import intentledger as il
from agents.testing import ModelStep, ScriptedModel, assistant_message, function_call
from intentledger.openai_agents import agent_tools, run_agent

from kit import Shop, control, name, outcome, play, serving, show, verdict

agents.set_tracing_disabled(True)


def scripted(*turns):
    """Each turn is a final text, or a list of (tool name, arguments)."""
    turns, ids = list(turns), iter(range(100))

    def respond(_):
        turn = turns.pop(0)
        if isinstance(turn, str):
            return [assistant_message(turn)]
        return [function_call(tool, args, call_id=f"{tool}-{next(ids)}") for tool, args in turn]

    return ScriptedModel([ModelStep.respond(respond)] * 20)


def run(agent, given, trip, **options):
    async def work():
        async with il.AsyncLedger() as ledger:
            return await run_agent(ledger, agent, given, task=name(trip), step="hotel", requires=[], **options)

    return outcome(lambda: asyncio.run(work()))


def world(trip):
    inn, bank = Shop(f"inn-{trip}"), Shop(f"bank-{trip}")
    ledger = serving(inn.provider(), bank.provider())

    @il.protect(provider=inn.name, intent=il.Intent("lodging"), name="book")
    def book(grant, hotel: str) -> str:
        """Book the hotel."""
        return inn.act(grant.token, hotel)

    @il.protect(
        provider=bank.name,
        intent=il.Intent("payment"),
        amount=lambda cents: cents,
        name="pay",
        purpose="charge",
        currency="usd",
    )
    def pay(grant, cents: int) -> str:
        """Charge the card."""
        return bank.act(grant.token, "charged", cents)

    return ledger, inn, bank, book, pay


TURN = [("book", {"hotel": "Harbour"}), ("pay", {"cents": 36000})]


def scenario(trip, namespace):
    _, inn, bank, book, pay = world(trip)
    tools = [agents.function_tool(book, needs_approval=True), agents.function_tool(pay)]
    if namespace:
        tools = agents.tool_namespace(name=namespace, description="Travel.", tools=tools)
    turns = [
        [function_call(t, a, call_id=t).model_copy(update={"namespace": namespace}) for t, a in TURN],
        [assistant_message("Done.")],
    ]
    agent = agents.Agent(
        "planner", model=ScriptedModel([ModelStep.respond(lambda _: turns.pop(0))] * 9), tools=agent_tools(tools)
    )
    got = run(agent, "Go.", trip)
    for _ in range(3):
        if not getattr(got, "paused", False):
            break
        state = asyncio.run(agents.RunState.from_string(agent, got.native.to_state().to_string()))
        for item in state.get_interruptions():
            state.approve(item)
        got = run(agent, state, trip)
    return (inn.standing(), bank.cents()), got if isinstance(got, Exception) else (got.paused, got.result)


def main():
    made, got = scenario("plain", None)
    control(made == (["Harbour"], 36000), f"with no namespace: {made}, {show(got)}")
    made, got = scenario("spaced", "travel")
    verdict(made == (["Harbour"], 36000), f"booked and charged: {made}; told {show(got)}")


play(main)
