#!/usr/bin/env python3
"""A room of 400 is paid. An agent of Pydantic AI refunds 20, changes to a room of 300, and asks to replace the charge.
After the yes that is paid, and the model's next request fails once. The job with the yes is retried.

Right: the retry is handed its charge, and finishes. The control has no failure."""

import asyncio
from contextlib import suppress

from lib.rig import CONTROL, main
from lib.shop import ROOM, book, card
from lib.worker import send

import pydantic_ai as ai
from pydantic_ai.models.function import FunctionModel

import intentledger as il
from intentledger.pydantic_ai import run_agent

faults, told = [] if CONTROL else [ConnectionError()], []


def tool(purpose, kind, provider, **options):
    def call(grant: il.Grant) -> dict:
        return send(grant)

    options |= {"purpose": purpose, "currency": "usd", "request": lambda: {"trip": "trip", "what": "change"}}
    protected = il.protect(provider=provider, intent=il.Intent(kind), **options)(call)
    return ai.Tool(protected, name=purpose, requires_approval=purpose == "charge")


def respond(messages, _):
    told[:] = [str(part.content) for m in messages for part in m.parts if part.part_kind == "tool-return"]
    calls = [ai.ToolCallPart(name, {}) for name in ["refund", "book", "charge"][len(told) :][:1]]
    if not calls and faults:
        raise faults.pop()
    return ai.ModelResponse(calls or [ai.TextPart("That is all.")])


async def approve():
    tools = [
        tool("refund", "payment", "bank", amount=20, key="goodwill"),
        tool("book", "lodging", "hotel", amount=300, if_differs="swap"),
        tool("charge", "payment", "bank", amount=il.total, needs=[il.Intent("lodging")], if_differs="replace"),
    ]
    agent = ai.Agent(FunctionModel(respond), tools=tools, output_type=[str, ai.DeferredToolRequests])
    async with il.AsyncLedger() as ledger:
        step = {"task": "trip", "step": "change"}
        paused = (await run_agent(ledger, agent, "Please change my room.", **step)).native
        yes = ai.DeferredToolResults(approvals={call.tool_call_id: True for call in paused.output.approvals})
        step |= {"message_history": paused.all_messages(), "deferred_tool_results": yes}
        for _ in range(4):
            with suppress(ConnectionError, il.Unmet, il.Stale):
                return await run_agent(ledger, agent, None, **step)


def scenario(rig):
    rig.worker("python").must("trip", "book", book("Harbour", 400), card("charge", 400, needs=[ROOM]))
    if not asyncio.run(approve()) or told[-1].startswith("Not done"):
        return f"{rig.shop.paid('trip')} of 280 is paid, and each retry is told {told[-1][:40]!r}; listed: {len(rig.listed('trip'))}"


main(scenario)
