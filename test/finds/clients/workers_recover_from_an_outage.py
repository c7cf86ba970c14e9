#!/usr/bin/env python3
"""A worker on one core is handed thousands of jobs, with leases of 2 s, while every node is down. The nodes return.

Right: it finishes them all, and under 1 in 20 needs a second attempt. In the control it takes 50 at a time."""

import asyncio
import json
import os
import sys
import time

from lib.rig import CONTROL, Worker, in_each, main

import intentledger as il

JOBS, LIMIT = {"python": 10_000, "ts": 20_000}, 90


async def work_off(order):
    async def book(grant):
        return await grant.read_token()

    async def work(attempt):
        for kind in "lodging", "flight":
            await attempt.perform(il.Intent(kind), book, provider="hotel", request="one")
        return attempt.epoch

    async def job(n):
        async with room:
            while True:
                try:
                    return epochs.append(await ledger.run(f"python-{n}", "book", work, lease=2))
                except il.LedgerError:
                    await asyncio.sleep(1)

    room, epochs, ledger = asyncio.Semaphore(order["at_once"]), [], il.AsyncLedger()
    await asyncio.wait([asyncio.create_task(job(n)) for n in range(order["jobs"])], timeout=order["seconds"])
    print(json.dumps({"id": order["id"], "done": len(epochs), "retried": sum(e > 1 for e in epochs)}), flush=True)
    os._exit(0)


def scenario(rig, sdk):
    rig.worker("python").must(f"{sdk}-checks", "start")
    worker = rig.ts("backlog") if sdk == "ts" else Worker(rig, [sys.executable, __file__, "worker"])
    os.sched_setaffinity(worker.process.pid, [max(os.sched_getaffinity(0))])
    rig.cluster.kill()
    order = worker.ask({"jobs": JOBS[sdk], "at_once": 50 if CONTROL else JOBS[sdk], "seconds": LIMIT})
    time.sleep(5)
    rig.cluster.start()
    back, result = time.monotonic(), worker.answer(order, LIMIT + 10) or {"done": 0, "retried": 0}
    figures = f"{result['done']} of {JOBS[sdk]} jobs ended, {result['retried']} of them in a later attempt"
    print(f"  {sdk}: {figures}, within {time.monotonic() - back:.0f} s")
    worker.process.kill()
    return figures if result["done"] < JOBS[sdk] or result["retried"] > JOBS[sdk] / 20 else None


if "worker" in sys.argv:
    asyncio.run(work_off(json.loads(input())))
main(in_each(JOBS, scenario))
