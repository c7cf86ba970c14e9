"""OpenAI Agents SDK: a sub-agent, used as a tool, books a room and asks for a charge that needs a person's approval.
The run is resumed from its saved state. The person approves, or rejects; or the booking of the same turn is refused.
Right, as for an agent on its own: a room and one charge, or no charge and a run that does not end as done."""

import asyncio
import uuid

import agents
from agents.testing import ModelStep, ScriptedModel, assistant_message, function_call

import intentledger as il
from intentledger.openai_agents import agent_tools, run_agent

from kit import Shop, control, name, outcome, play, refused, serving, verdict

agents.set_tracing_disabled(True)


def scripted(*turns):
    """Each turn is a final text, a list of (tool name, arguments), or a function of the tools' answers so far."""

    def respond(call):
        items = [{"role": "user"}] if isinstance(call.input, str) else call.input
        answers = [str(item["output"]) for item in items if item.get("type") == "function_call_output"]
        done = len({item["call_id"].split("-")[0] for item in items if item.get("type") == "function_call"} & own)
        said = turns[min(done, len(turns) - 1)]
        said = said(answers) if callable(said) else said
        if isinstance(said, str):
            return [assistant_message(said)]
        own.add(turn := uuid.uuid4().hex)
        return [function_call(tool, arguments, call_id=f"{turn}-{n}") for n, (tool, arguments) in enumerate(said)]

    own = set()
    return ScriptedModel([ModelStep.respond(respond)] * 40)


def scenario(nested, one_turn, fate):
    label = f"{nested}-{one_turn}-{fate}"
    inn, bank = Shop(f"{label}-inn"), Shop(f"{label}-bank")
    serving(inn.provider(), bank.provider())

    @il.protect(provider=inn.name, intent=il.Intent("lodging"), before=lambda: fate != "refused", name="book")
    def book(grant) -> str:
        """Book the room."""
        return inn.act(grant.token, "room")

    @il.protect(provider=bank.name, intent=il.Intent("payment"), name="pay", purpose="charge", currency="usd")
    def pay(grant) -> str:
        """Charge the card."""
        return bank.act(grant.token, "charge", 300)

    turns = [[("book", {}), ("pay", {})]] if one_turn else [[("book", {})], [("pay", {})]]
    tools = agent_tools([book, agents.function_tool(pay, needs_approval=True)])
    agent = agents.Agent("booker", model=scripted(*turns, "Over."), tools=tools)
    if nested:
        model = scripted([("hotels", {"input": "Book and pay."})], "Over.")
        agent = agents.Agent("planner", model=model, tools=agent_tools([agent.as_tool("hotels", "Books hotels.")]))

    async def job():
        given = "Plan my trip."
        for _ in range(4):
            async with il.AsyncLedger() as ledger:
                run = await run_agent(ledger, agent, given, task=name(label), step="plan", requires=[])
            if not run.paused:
                return run.result
            given = await agents.RunState.from_string(agent, run.native.to_state().to_string())
            for item in given.get_interruptions():
                (given.reject if fate == "rejected" and item.name == "pay" else given.approve)(item)
        return "It still asks."

    told = outcome(lambda: asyncio.run(job()))
    return inn.standing() + bank.standing(), type(told).__name__ if refused(told) else told


def right(fate, standing, told):
    if fate == "approved":
        return (standing, told) == (["room", "charge"], "Over.")
    return "charge" not in standing and told not in ("Over.", "It still asks.")


SETTINGS = [(False, "approved"), (True, "approved"), (False, "rejected"), (True, "rejected"), (True, "refused")]


def main():
    for one_turn, fate in SETTINGS:
        seen = scenario(False, one_turn, fate)
        control(right(fate, *seen), f"with no sub-agent, {fate} gave {seen}")
    seen = {(one_turn, fate): scenario(True, one_turn, fate) for one_turn, fate in SETTINGS}
    wrong = [
        f"{fate}, in {'one turn' if one_turn else 'two turns'}: {got}"
        for (one_turn, fate), got in seen.items()
        if not right(fate, *got)
    ]
    verdict(not wrong, f"wrong under a sub-agent: {wrong}")


play(main)
