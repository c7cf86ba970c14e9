"""Times one-effect steps (begin, claim, commit, finish) against the cluster at $INTENTLEDGER_ADDR.

The three clients take turns, so that a noisy machine treats them alike. Run it from the repository's root.
"""

import asyncio
import statistics
import subprocess
import time
import uuid

from intentledger import AsyncLedger, Intent, Ledger, Provider

ROUNDS, STEPS, WARM_UP = 8, 70, 20
ROOM = Intent("lodging")


def go(payload):
    command = ["go", "run", "./sdk/python/bench/go", str(STEPS), str(len(payload))]
    return [float(ms) for ms in subprocess.check_output(command).split()]


def blocking(payload):
    def work(attempt):
        assert attempt.perform(ROOM, lambda _: payload, provider="bench", request=payload).receipt == payload

    with Ledger() as ledger:
        for _ in range(STEPS):
            began = time.perf_counter()
            ledger.run(uuid.uuid4().hex, "hotel", work)
            yield (time.perf_counter() - began) * 1000


def awaiting(payload):
    async def call(_):
        return payload

    async def work(attempt):
        assert (await attempt.perform(ROOM, call, provider="bench", request=payload)).receipt == payload

    async def step(ledger):
        began = time.perf_counter()
        await ledger.run(uuid.uuid4().hex, "hotel", work)
        return (time.perf_counter() - began) * 1000

    async def steps():
        async with AsyncLedger() as ledger:
            return [await step(ledger) for _ in range(STEPS)]

    return asyncio.run(steps())


if __name__ == "__main__":
    with Ledger() as ledger:
        ledger.set_provider(Provider("bench"))
    for size in (256, 100_000):
        times = {go: [], blocking: [], awaiting: []}
        for _ in range(ROUNDS):
            for client, samples in times.items():
                samples += list(client("x" * size))[WARM_UP:]
        for client, samples in times.items():
            median, p99 = statistics.median(samples), statistics.quantiles(samples, n=100)[-1]
            added = median - statistics.median(times[go])
            print(f"{size:>7} B {client.__name__:>9}: median {median:5.2f} ms ({added:+.2f}), p99 {p99:6.2f} ms")
