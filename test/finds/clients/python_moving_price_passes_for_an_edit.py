#!/usr/bin/env python3
"""A Pydantic AI tool takes its amount from a live quote. It is paused at 300. By the yes the quote is at 900, and
moves by a cent each time that it is read.

Right: nothing is sent. In the control the quote stands still at 900."""

import asyncio
import itertools
from contextlib import suppress

from lib.rig import CONTROL, main
from lib.worker import connect, send
from pydantic_ai import Agent, DeferredToolRequests, DeferredToolResults, ModelResponse, TextPart, Tool, ToolCallPart
from pydantic_ai.models.function import FunctionModel

import intentledger as il
from intentledger.pydantic_ai import run_agent

market = {"quotes": itertools.repeat(300)}


@il.protect(
    provider="bank",
    intent=il.Intent("payment"),
    purpose="charge",
    amount=lambda: next(market["quotes"]),
    request=lambda: {"trip": "trip"},
    currency="usd",
)
def pay(grant) -> dict:
    return send(grant)


def model(messages, _):
    return ModelResponse([ToolCallPart("pay", {}) if len(messages) == 1 else TextPart("That is all.")])


async def ask_and_approve():
    tools, step = [Tool(pay, requires_approval=True)], {"task": "trip", "step": "pay"}
    ledger, agent = il.AsyncLedger(), Agent(FunctionModel(model), tools=tools, output_type=[str, DeferredToolRequests])
    paused = (await run_agent(ledger, agent, "Pay.", **step)).native
    market["quotes"] = itertools.count(900, 0 if CONTROL else 1)
    yes = DeferredToolResults(approvals={call.tool_call_id: True for call in paused.output.approvals})
    with suppress(il.Refused):
        await run_agent(ledger, agent, message_history=paused.all_messages(), deferred_tool_results=yes, **step)


def scenario(rig):
    connect()
    asyncio.run(ask_and_approve())
    if paid := rig.shop.paid("trip"):
        return f"a yes to 300 has paid {paid}"


main(scenario)
