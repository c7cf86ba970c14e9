"""A Pydantic AI worker: `python -m examples.pydantic_ai.agent HOTEL TRIP FILE`.

If FILE exists it holds a paused run, which this worker approves and resumes.
"""

import asyncio
import os
import sys
from pathlib import Path

from pydantic_ai import Agent, DeferredToolRequests, DeferredToolResults, Tool
from pydantic_ai.messages import ModelMessage, ModelMessagesTypeAdapter, ModelResponse, TextPart, ToolCallPart
from pydantic_ai.models.function import AgentInfo, FunctionModel

from examples.python.approved_trip import ASK, PROVIDERS, next_call, pay
from examples.python.hotels import book_hotel
from intentledger import AsyncLedger, Intent
from intentledger.pydantic_ai import run_agent


def scripted_model(hotel: str) -> FunctionModel:
    def respond(messages: list[ModelMessage], _: AgentInfo) -> ModelResponse:
        answers = [part.content for message in messages for part in message.parts if part.part_kind == "tool-return"]
        call = next_call(hotel, answers)
        return ModelResponse([ToolCallPart(*call) if call else TextPart("Booked and paid.")])

    return FunctionModel(respond)


async def main(hotel: str, trip: str, saved: Path) -> None:
    tools = [book_hotel, Tool(pay, requires_approval=True)]
    agent = Agent(scripted_model(hotel), tools=tools, output_type=[str, DeferredToolRequests])
    given: dict[str, object] = {"prompt": ASK}
    if saved.exists():
        history = ModelMessagesTypeAdapter.validate_json(saved.read_bytes())
        approvals = {call.tool_call_id: True for call in history[-1].tool_calls}
        given = {"message_history": history, "deferred_tool_results": DeferredToolResults(approvals=approvals)}
    async with AsyncLedger() as ledger:
        for provider in PROVIDERS:
            await ledger.set_provider(provider)
            await ledger.serve(provider)
        run = await run_agent(ledger, agent, **given, task=trip, step="hotel", requires=[Intent("payment")], lease=2)
    if run.paused:
        saved.write_bytes(run.native.all_messages_json())


if __name__ == "__main__":
    os.environ.update(PYDANTIC_AI_NO_VERSION_CHECK="1", PYDANTIC_AI_NO_BANNER="1")
    asyncio.run(main(sys.argv[1], sys.argv[2], Path(sys.argv[3])))
