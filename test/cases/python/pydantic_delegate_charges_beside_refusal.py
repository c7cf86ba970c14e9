"""Pydantic AI: a tool delegates to another agent, which books over the budget and pays in one turn.
Right: the card is not charged, as when the same agent runs by itself."""

import asyncio

import intentledger as il
import pydantic_ai
from intentledger.pydantic_ai import run_agent
from pydantic_ai.messages import ModelResponse, TextPart, ToolCallPart
from pydantic_ai.models.function import FunctionModel

from kit import Shop, control, name, outcome, play, serving, show, verdict


def scripted(*turns):
    """Each turn is a final text, or a list of (tool name, arguments)."""
    turns = list(turns)

    async def respond(*_):
        turn = turns.pop(0)
        return ModelResponse([TextPart(turn)] if isinstance(turn, str) else [ToolCallPart(*call) for call in turn])

    return FunctionModel(respond)


def run(agent, trip, prompt="Go.", **options):
    async def work():
        async with il.AsyncLedger() as ledger:
            return await run_agent(ledger, agent, prompt, task=name(trip), step="hotel", requires=[], **options)

    return outcome(lambda: asyncio.run(work()))


def told(got):
    return show(got if isinstance(got, Exception) else got.result)


def world(trip):
    inn, bank = Shop(f"inn-{trip}"), Shop(f"bank-{trip}")
    ledger = serving(inn.provider(), bank.provider())

    @il.protect(provider=inn.name, intent=il.Intent("lodging"), name="book")
    def book(grant, hotel: str) -> str:
        """Book the hotel."""
        return inn.act(grant.token, hotel)

    @il.protect(
        provider=bank.name,
        intent=il.Intent("payment"),
        amount=lambda cents: cents,
        name="pay",
        purpose="charge",
        currency="usd",
    )
    def pay(grant, cents: int) -> str:
        """Charge the card."""
        return bank.act(grant.token, "charged", cents)

    return ledger, inn, bank, book, pay


TURN = [("book", {"hotel": "Harbour"}), ("pay", {"cents": 36000})]


def scenario(trip, nested):
    ledger, inn, bank, _, pay = world(trip)
    ledger.set_task(name(trip), budgets={"hotels": 10000})

    @il.protect(
        provider=inn.name, intent=il.Intent("lodging"), budget="hotels", amount=36000, name="book", currency="usd"
    )
    def book(grant, hotel: str) -> str:
        """Book the hotel."""
        return inn.act(grant.token, hotel)

    agent = booker = pydantic_ai.Agent(scripted(TURN[::-1], "Sorry."), tools=[book, pay])

    async def delegate(wish: str) -> str:
        return (await booker.run(wish)).output

    if nested:
        agent = pydantic_ai.Agent(scripted([("delegate", {"wish": "Book it."})], "Sorry."), tools=[delegate])
    got = run(agent, trip)
    return inn.standing(), bank.cents(), got


def main():
    rooms, cents, got = scenario("alone", False)
    control((rooms, cents) == ([], 0), f"by itself it gave {rooms}, {cents}, {told(got)}")
    rooms, cents, got = scenario("nested", True)
    verdict(cents == 0, f"booked {rooms}, charged {cents}; told {told(got)}")


play(main)
