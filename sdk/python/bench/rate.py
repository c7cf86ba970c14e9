"""One process's steps a second, each with one effect, against the cluster at $INTENTLEDGER_ADDR."""

import asyncio
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from intentledger import AsyncLedger, Intent, Ledger, Provider

SECONDS, AT_ONCE = 3, int(sys.argv[1]) if len(sys.argv) > 1 else 64
ROOM, PAYLOAD = Intent("lodging"), "x" * 256


def blocking(until: float) -> int:
    def work(attempt):
        return attempt.perform(ROOM, lambda _: PAYLOAD, provider="bench", request=PAYLOAD).receipt

    def caller(_):
        steps = 0
        while time.monotonic() < until:
            steps += ledger.run(uuid.uuid4().hex, "hotel", work) == PAYLOAD
        return steps

    with Ledger() as ledger, ThreadPoolExecutor(AT_ONCE) as pool:
        return sum(pool.map(caller, range(AT_ONCE)))


def awaiting(until: float) -> int:
    async def call(_):
        return PAYLOAD

    async def work(attempt):
        return (await attempt.perform(ROOM, call, provider="bench", request=PAYLOAD)).receipt

    async def caller(ledger):
        steps = 0
        while time.monotonic() < until:
            steps += await ledger.run(uuid.uuid4().hex, "hotel", work) == PAYLOAD
        return steps

    async def callers():
        async with AsyncLedger() as ledger:
            return sum(await asyncio.gather(*(caller(ledger) for _ in range(AT_ONCE))))

    return asyncio.run(callers())


if __name__ == "__main__":
    with Ledger() as ledger:
        ledger.set_provider(Provider("bench"))
    for client in (blocking, awaiting):
        began, cpu = time.monotonic(), time.process_time()
        steps = client(began + SECONDS)
        rate, cost = steps / (time.monotonic() - began), (time.process_time() - cpu) / steps
        print(f"{client.__name__:>9}: {rate:5.0f} steps/s, {cost * 1e6:4.0f} us of CPU a step")
