"""OpenAI Agents SDK: a planner delegates to a sub-agent, whose model fails before its booking, or just after it. The framework
hands the planner an error text. The planner either says "Done.", or delegates again, and the sub-agent chooses another hotel.
The step names the room in `requires`. The job then runs again.
Right: one room, and the step is not done without it."""

import asyncio
import uuid

import agents
from agents.testing import ModelStep, ScriptedModel, assistant_message, function_call

import intentledger as il
from intentledger.openai_agents import agent_tools, run_agent

from kit import Shop, control, name, outcome, play, refused, serving, show, verdict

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


def overloaded(_):
    raise RuntimeError("the model is overloaded")


LODGING = il.Intent("lodging")


def scenario(label, fails, delegations, requires=(LODGING,), moves=False):
    inn = Shop(label)
    serving(inn.provider())

    @il.protect(provider=inn.name, intent=lambda day: il.Intent("lodging", span=il.Span(day, day + 1)), name="book")
    def book(grant, hotel: str, day: int) -> str:
        """Book the trip's hotel."""
        return inn.act(grant.token, hotel)

    async def job(fails):
        choices = iter([("Harbour", 3), ("Station", 4 if moves else 3)])
        choose = lambda _: [("book", dict(zip(("hotel", "day"), next(choices), strict=False)))]
        turns = {"before": [overloaded], "after": [choose, overloaded], None: [choose, "Booked."]}[fails]
        booker = agents.Agent("booker", model=scripted(*turns), tools=agent_tools([book]))
        model = scripted(*[[("hotels", {"input": "Find a hotel."})]] * delegations, "Done.")
        planner = agents.Agent("planner", model=model, tools=agent_tools([booker.as_tool("hotels", "Books hotels.")]))
        async with il.AsyncLedger() as ledger:
            return (
                await run_agent(ledger, planner, "Plan my trip.", task=name(label), step="plan", requires=requires)
            ).result

    first = outcome(lambda: asyncio.run(job(fails)))
    true = refused(first) or bool(inn.standing())
    return true, show(outcome(lambda: asyncio.run(job(None)))), inn.standing()


def main():
    right = (True, "'Done.'", ["Harbour"])
    seen = scenario("plain", None, 1)
    control(seen == right, f"a delegation that works gave {seen}")
    seen = [scenario("before", "before", 1), scenario("after", "after", 2)]
    aside = scenario("bare", "before", 1, requires=()), scenario("moves", "after", 2, moves=True)
    verdict(
        seen == [right] * 2,
        f"failing before: {seen[0]}; after: {seen[1]}. Not judged: without requires {aside[0]}; other dates {aside[1]}",
    )


play(main)
