"""A support agent pays a customer back, and says so by email. Run it while `intentledger dev` is up."""

import asyncio
import re
import uuid
from collections.abc import AsyncGenerator, Callable
from typing import Any

from google.adk.models import BaseLlm, LlmRequest, LlmResponse
from google.genai import types

import intentledger as il
from intentledger.turns import Ending, Question, converse, keep_effect

from .agent import run_adk

made: dict[str, str] = {}  # Stands in for the bank and the mail server.
shop = il.Provider("shop", check=il.checks.fencing(lambda claim: made.get(claim.token)))


@il.protect(provider=shop, intent=il.Intent("payout"), purpose="charge", currency="usd", amount=lambda cents: cents)
def pay_back(grant: il.Grant, cents: int) -> str:
    """Pay the customer back."""
    if cents > 50_000:
        raise il.Declined("the bank allows 50,000 at most")
    return made.setdefault(grant.token, f"paid {cents}")


@il.protect(provider=shop, intent=il.Intent("email"))
def send_email(grant: il.Grant, text: str) -> str:
    """Write to the customer."""
    return made.setdefault(grant.token, f"wrote {text}")


Move = Callable[[str], list[types.Part]]


class Scripted(BaseLlm):
    """Each move is one message, chosen by what the model has heard."""

    model: str = "scripted"
    moves: list[Move]

    async def generate_content_async(self, llm_request: LlmRequest, stream: bool = False) -> AsyncGenerator[Any]:
        parts = self.moves.pop(0)(str(llm_request.contents))
        yield LlmResponse(content=types.ModelContent(parts)) if parts else LlmResponse(error_code="PROHIBITED_CONTENT")


def call(name: str, **args: object) -> types.Part:
    return types.Part.from_function_call(name=name, args=args)


def pay_and_write(cents: int, pay: str = "pay_back") -> Move:
    return lambda _: [call(pay, cents=cents), call("send_email", text=f"'{cents} is on its way'")]


def keep_and_write(heard: str) -> list[types.Part]:
    token, cents = re.findall(r"token (\w{20})", heard)[0], re.findall(r"amount (\d+)", heard)[0]
    return [call("keep_effect", token=token), call("send_email", text=f"'{cents} is on its way'")]


def done(_: str) -> list[types.Part]:
    return [types.Part(text="done")]


def blocked(_: str) -> list[types.Part]:
    return []


def crash(_: str) -> list[types.Part]:
    raise ConnectionError("the model is down")


async def handle(ledger: il.AsyncLedger, ticket: str, *moves: Move, approved: Question | None = None) -> Ending:
    tools, model = [pay_back, send_email, keep_effect], Scripted(moves=list(moves))
    return await converse(
        ledger,
        lambda talk: run_adk(talk, model, tools, "My order was broken.", lambda c: 5000 < cents_of(c) <= 50_000),
        task=ticket,
        step="answer",
        tools=tools,
        requires=[il.Intent("email")],
        approved=approved,
    )


def cents_of(asked: Any) -> int:
    return int(asked["args"].get("cents", 0))


async def main() -> None:
    async with il.AsyncLedger() as ledger:
        await ledger.set_provider(shop)
        await ledger.serve(shop)

        async def show(title: str, ticket: str, *moves: Move, approved: Question | None = None) -> Question | None:
            made.clear()
            try:
                ending = await handle(ledger, ticket, *moves, approved=approved)
            except (il.Unmet, ConnectionError, RuntimeError):
                print(f"{title}: {', '.join(made.values()) or 'nothing'}; not finished")
                return None
            print(f"{title}: {', '.join(made.values()) or 'nothing'}; {ending.result or 'waits'}")
            return ending.question

        first, second, third = (f"ticket-{uuid.uuid4()}" for _ in range(3))
        await show("the bank declines", first, pay_and_write(99_000), done)
        await show("the model misspells a tool", first, pay_and_write(900, "payback"), done)
        await show("its last prompt is blocked", first, pay_and_write(900), blocked)
        await show("a run dies", second, lambda _: [call("pay_back", cents=1500)], crash)
        await show("its retry asks for 2000", second, pay_and_write(2000), keep_and_write, done)
        question = await show("a large sum", third, pay_and_write(7000))
        await show("after the yes", third, done, approved=question)


if __name__ == "__main__":
    asyncio.run(main())
