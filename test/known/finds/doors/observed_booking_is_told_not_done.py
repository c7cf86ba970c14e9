"""Observe-only, Python: a booking that was made is told to the model as "Not done", so the model books again.

A Pydantic AI tool books a flight, and returns its departure as a `datetime.time`. Pydantic AI takes that. The SDK
cannot store it. Under protection the check runs, and the model gets the booking. In observe-only mode nothing is
stored, yet the SDK raises `Invalid` after the call, and the adapter words it as a call that was not made. The
scripted model tries again if it hears "Not done", twice at most.

Right: the mode changes nothing, so there is one booking. `--control` runs Pydantic AI alone, and the adapter under
protection."""

from lib.rig import CONTROL, main, with_python

with_python("pydantic-ai-slim>=2.85,<3")
import asyncio
import datetime

import intentledger as il
from intentledger.pydantic_ai import run_agent
from lib.pykit import fencing, own_key, shop
from pydantic_ai import Agent
from pydantic_ai.messages import ModelResponse, TextPart, ToolCallPart
from pydantic_ai.models.function import FunctionModel


async def run(mode, heard):
    airline = fencing("airline")

    def reserve(key, flight):
        return {"booking": shop("sell", key=key, job=mode, flight=flight), "departs": datetime.time(9, 40)}

    def plain(flight: str):
        return reserve(own_key(), flight)

    @il.protect(provider=airline, intent=il.Intent("flight"))
    def protected(grant, flight: str):
        return reserve(grant.token, flight)

    tool = plain if mode == "plain" else protected

    def model(messages, _):
        heard[:] = [
            str(part.content)
            for message in messages
            for part in message.parts
            if part.part_kind in ("tool-return", "retry-prompt")
        ]
        if not heard or ("Not done" in heard[-1] and len(heard) < 3):
            return ModelResponse([ToolCallPart(tool.__name__, {"flight": "WD 204"}, own_key())])
        return ModelResponse([TextPart("That is all.")])

    agent = Agent(FunctionModel(model), tools=[tool])
    if mode == "plain":
        return await agent.run("Book my flight.")
    async with il.AsyncLedger(observe_only=mode == "observed") as ledger:
        await ledger.set_provider(airline)
        await ledger.serve(airline)
        await run_agent(ledger, agent, "Book my flight.", task=f"trip-{mode}", step="flight")


def scenario(rig):
    rig.cluster()
    books, wrong = rig.shop(), []
    for mode in ("plain", "protected") if CONTROL else ("observed",):
        heard = []
        asyncio.run(run(mode, heard))
        count = len(books.sold(job=mode))
        print(f"{mode}: {count} bookings; the model first heard: {heard[0]}")
        if count != 1:
            wrong.append(f"{mode}: {count} bookings, and the model heard {heard[0]!r}")
    return "; ".join(wrong)


main(scenario)
