"""Holds 2,000 attempts in one asyncio process for six leases, with the loop blocked for two of them."""

import asyncio
import resource
import sys
import time
import uuid

from intentledger import AsyncLedger, Intent, Provider

LIVE, LEASE = 2000, 5


async def main():
    all_live, wake = asyncio.Barrier(LIVE + 1), asyncio.Event()

    async def work(attempt):
        await all_live.wait()
        await wake.wait()
        return (
            await attempt.perform(
                Intent("lodging"), lambda g: asyncio.sleep(0, g.token), provider="bench", request="a room"
            )
        ).receipt

    async with AsyncLedger() as ledger:
        await ledger.set_provider(Provider("bench"))
        tasks = [uuid.uuid4().hex for _ in range(LIVE)]
        runs = asyncio.gather(*(ledger.run(task, "think", work, lease=LEASE) for task in tasks), return_exceptions=True)
        await all_live.wait()
        cpu = time.process_time()
        await asyncio.sleep(4 * LEASE)
        cpu = (time.process_time() - cpu) / (4 * LEASE)
        time.sleep(LEASE)
        until = time.monotonic() + LEASE
        while time.monotonic() < until:  # This also competes for the interpreter's lock.
            pass
        wake.set()
        results = await runs
        effects = await asyncio.gather(*map(ledger.effects, tasks))
    lost = sum([c.token for c in claims] != [result] for claims, result in zip(effects, results, strict=True))
    memory = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
    print(f"{LIVE} attempts, {lost} lost; holding them took {cpu:.1%} of a core; peak memory {memory} MiB")
    sys.exit(lost > 0)


if __name__ == "__main__":
    asyncio.run(main())
