"""Holds one attempt throughout, and starts steps at the rate a second that is its argument, however long they take."""

import asyncio
import json
import random
import sys
import time
import uuid

from intentledger import AsyncAttempt, AsyncLedger, Intent, Provider


async def book(attempt: AsyncAttempt) -> None:
    await attempt.perform(
        Intent("lodging"), lambda grant: asyncio.sleep(0, grant.token), provider="bench", request="a room"
    )


async def step(ledger: AsyncLedger) -> tuple[float, float]:
    began = time.time() * 1000
    await ledger.run(uuid.uuid4().hex, "hotel", book)
    return began, time.time() * 1000 - began


async def main() -> None:
    async with AsyncLedger() as ledger:
        await ledger.set_provider(Provider("bench"))
        print("ready", flush=True)
        seconds, steps = float(input()), []
        until = time.monotonic() + seconds
        await asyncio.sleep(random.random())
        held = await ledger.begin(uuid.uuid4().hex, "think")
        while time.monotonic() < until:
            steps.append(asyncio.create_task(step(ledger)))
            await asyncio.sleep(random.expovariate(float(sys.argv[1])))
        await held.finish()
        print(json.dumps(await asyncio.gather(*steps)), flush=True)
        await asyncio.sleep(3)  # An exit takes CPU that other workers' last steps need.


asyncio.run(main())
