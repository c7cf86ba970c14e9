"""Pydantic AI: a run books a room, and pauses for the charge's approval. The model gives its arguments as an object.
The history is saved as JSON by a store that orders keys in its own way, as a PostgreSQL jsonb column does, and
loaded again. (1) Another step cancels the room, and then the person says yes. (2) The person says no, and the model
says so.
Right: (1) the card is not charged, or the charge is listed; (2) the run raises `Unmet`, and the step is not
finished. The control's store keeps the order."""

import asyncio
import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from field import BOOK, CONTROL, PAY, Cluster, Trip, il, main, need, outcome
from intentledger.pydantic_ai import run_agent
from pydantic_ai import Agent, DeferredToolRequests, DeferredToolResults, Tool
from pydantic_ai.messages import ModelMessagesTypeAdapter, ModelResponse, TextPart, ToolCallPart
from pydantic_ai.models.function import FunctionModel


def through_store(text):
    """jsonb puts shorter keys first, and those of one length in the order of their bytes."""

    def ordered(pairs):
        return dict(pairs if CONTROL else sorted(pairs, key=lambda pair: (len(pair[0]), pair[0])))

    return json.dumps(json.loads(text, object_pairs_hook=ordered))


def model(messages, _):
    turns = [
        ToolCallPart(*BOOK, "call-1"),
        ToolCallPart(*PAY, "call-2"),
        TextPart(f"Last: {messages[-1].parts[-1].content}"),
    ]
    return ModelResponse([turns[min(sum(isinstance(m, ModelResponse) for m in messages), 2)]])


def run(trip, prompt=None, **options):
    tools = [trip.book, Tool(trip.pay, requires_approval=True)]
    agent = Agent(FunctionModel(model), tools=tools, output_type=[str, DeferredToolRequests])

    async def work():
        async with il.AsyncLedger() as ledger:
            return await run_agent(ledger, agent, prompt, task=trip.task, step="trip", **options)

    return outcome(lambda: asyncio.run(work()))


def answered(cluster, task, *, yes, cancel):
    trip = Trip(cluster, task)
    first = run(trip, "Book and pay.")
    need(getattr(first, "paused", False) and trip.rooms, f"{task}: it did not book and pause: {first!r}")
    history = ModelMessagesTypeAdapter.validate_json(through_store(first.native.all_messages_json()))
    if cancel:
        trip.cancel_room()
    got = run(trip, message_history=history, deferred_tool_results=DeferredToolResults(approvals={"call-2": yes}))
    told = got if isinstance(got, Exception) else got.result
    print(f"{task}: rooms {list(trip.rooms.values())}, charged {trip.paid()}, told {told!r:.100}")
    return trip, got


def scenario():
    with Cluster() as cluster:
        need(answered(cluster, "plain", yes=True, cancel=False)[0].paid() == 300, "an ordinary approval did not pay")
        wrong = []
        if answered(cluster, "cancelled", yes=True, cancel=True)[0].paid_for_nothing():
            wrong.append("the card is charged for a cancelled room, unlisted")
        got = answered(cluster, "denied", yes=False, cancel=False)[1]
        if not isinstance(got, Exception) and not got.paused:
            wrong.append("a denied charge finishes the step, with the room unpaid")
        return "; ".join(wrong)


main(scenario)
