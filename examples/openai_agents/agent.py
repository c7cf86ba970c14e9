"""An OpenAI Agents SDK worker: `python -m examples.openai_agents.agent HOTEL TRIP FILE`.

If FILE exists it holds a paused run, which this worker approves and resumes.
"""

import asyncio
import sys
from pathlib import Path

from agents import Agent, RunState, function_tool, set_tracing_disabled
from agents.testing import ModelCall, ModelStep, ScriptedModel, assistant_message, function_call

from examples.python.approved_trip import ASK, PROVIDERS, next_call, pay
from examples.python.hotels import book_hotel
from intentledger import AsyncLedger, Intent
from intentledger.openai_agents import agent_tools, run_agent


def scripted_model(hotel: str) -> ScriptedModel:
    def respond(asked: ModelCall) -> list[object]:
        answers = [item["output"] for item in asked.input if item.get("type") == "function_call_output"]
        call = next_call(hotel, answers)
        return [function_call(*call, call_id=str(len(answers))) if call else assistant_message("Booked and paid.")]

    return ScriptedModel([ModelStep.respond(respond)] * 3)


async def main(hotel: str, trip: str, saved: Path) -> None:
    tools = agent_tools([book_hotel, function_tool(pay, needs_approval=True)])
    agent = Agent("planner", model=scripted_model(hotel), tools=tools)
    given: str | RunState[None] = ASK
    if saved.exists():
        given = await RunState.from_string(agent, saved.read_text())
        for request in given.get_interruptions():
            given.approve(request)
    async with AsyncLedger() as ledger:
        for provider in PROVIDERS:
            await ledger.set_provider(provider)
            await ledger.serve(provider)
        run = await run_agent(ledger, agent, given, task=trip, step="hotel", requires=[Intent("payment")], lease=2)
    if run.paused:
        saved.write_text(run.native.to_state().to_string())


if __name__ == "__main__":
    set_tracing_disabled(True)
    asyncio.run(main(sys.argv[1], sys.argv[2], Path(sys.argv[3])))
