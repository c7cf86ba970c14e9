#!/usr/bin/env python3
"""A Pydantic AI charge is paused at a quote of 300. The approval form sends the call's arguments back as `override_args`,
and nobody has changed them. The quote has risen to 900 meanwhile.

Right: nothing is paid. The control approves with no `override_args`."""

import asyncio
from contextlib import suppress

from lib.rig import CONTROL, main
from lib.worker import connect, send

import pydantic_ai as ai
from pydantic_ai.models.function import FunctionModel

import intentledger as il
from intentledger.pydantic_ai import run_agent


def respond(messages, _):
    return ai.ModelResponse([ai.ToolCallPart("pay", {"trip": "trip"}) if len(messages) == 1 else ai.TextPart("Done.")])


async def approve():
    quote, step = 300, {"task": "trip", "step": "pay"}

    @il.protect(provider="bank", intent=il.Intent("payment"), purpose="charge", currency="usd", amount=lambda: quote)
    def pay(grant: il.Grant, trip: str) -> dict:
        return send(grant)

    tools = [ai.Tool(pay, requires_approval=True)]
    agent = ai.Agent(FunctionModel(respond), tools=tools, output_type=[str, ai.DeferredToolRequests])
    async with il.AsyncLedger() as ledger:
        paused = (await run_agent(ledger, agent, "Please pay.", **step)).native
        [call], quote = paused.output.approvals, 900
        yes = {call.tool_call_id: ai.ToolApproved(override_args=None if CONTROL else call.args_as_dict())}
        step |= {
            "message_history": paused.all_messages(),
            "deferred_tool_results": ai.DeferredToolResults(approvals=yes),
        }
        with suppress(il.Unmet, il.Stale):
            await run_agent(ledger, agent, None, **step)


def scenario(rig):
    with connect():
        asyncio.run(approve())
    if paid := rig.shop.paid("trip"):
        return f"a yes to 300 has paid {paid}"


main(scenario)
