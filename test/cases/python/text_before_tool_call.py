"""Pydantic AI, streamed: the model writes "Refunded." and then, in the same message, calls the refund tool. The framework takes
the text for the final answer, and may skip the call. The job runs again with a model that waits for the tool.
Right: one refund, and the step is not done without it."""

import asyncio

import pydantic_ai
from pydantic_ai.models.function import DeltaToolCall, FunctionModel

import intentledger as il
from intentledger.pydantic_ai import stream_agent

from kit import Shop, control, name, outcome, play, refused, serving, show, verdict


def scenario(label, eager, declines=False, **options):
    bank = Shop(label)
    serving(bank.provider())

    @il.protect(provider=bank.name, intent=il.Intent("refund"), name="refund")
    def refund(grant) -> str:
        """Refund the order."""
        if declines:
            raise il.Declined("the balance is too low")
        return bank.act(grant.token, "refund", 900)

    async def stream(messages, _):
        if eager or len(messages) > 1:
            yield "Refunded."
        if len(messages) == 1:
            yield {1: DeltaToolCall("refund", "{}", tool_call_id="1")}

    async def job():
        agent = pydantic_ai.Agent(FunctionModel(stream_function=stream), tools=[refund], **options)
        async with (
            il.AsyncLedger() as ledger,
            stream_agent(ledger, agent, "Refund it.", task=name(label), step="refund", requires=[]) as run,
        ):
            if run.native is not None:
                async for _ in run.native.stream_text():
                    pass
        return run.result

    first = outcome(lambda: asyncio.run(job()))
    true, eager, declines = refused(first) or bank.cents() == 900, False, False
    return true, show(outcome(lambda: asyncio.run(job()))), bank.cents(), type(first).__name__


def main():
    right = (True, "'Refunded.'", 900)
    seen = scenario("plain", eager=False)
    control(seen[:3] == right, f"a model that waits gave {seen}")
    seen = [
        scenario("default", True),
        scenario("early", True, end_strategy="early"),
        scenario("declined", True, declines=True),
    ]
    verdict(
        all(got[:3] == right for got in seen),
        f"by default {seen[0]}; with the early strategy {seen[1]}; declined {seen[2]}",
    )


play(main)
