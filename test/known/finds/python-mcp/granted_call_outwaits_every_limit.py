"""Python SDK: a call whose lease went stale after its grant waits for as long as the outage lasts, past `patience`
and `timeout`.

A coroutine asks for an effect, and other code then blocks its event loop for 6 s, which python-sdk.md allows.
Meanwhile two of three nodes are killed. The lease is 2 s, and `patience` and `timeout` are 3 s each.

Right: without a majority each wait ends within the patience, or with Unavailable after the timeout. So `run` ends
within 45 s. In the control the loop is not blocked, and the nodes are killed during the provider's call."""

import asyncio
import time
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import rig

rig.with_sdk()
import intentledger as il


async def attempt_in(cluster):
    ledger = il.AsyncLedger(timeout=3)
    await ledger.set_provider(il.Provider("hotels"))

    def outage():
        cluster.kill(1)
        cluster.kill(2)

    def other_code():
        time.sleep(1)
        outage()
        time.sleep(5)

    async def call(grant):
        if rig.CONTROL:
            outage()
        return grant.token

    async def work(attempt):
        if not rig.CONTROL:
            asyncio.get_running_loop().call_soon(other_code)
        return (await attempt.perform(il.Intent("lodging"), call, provider="hotels")).token

    began, run = time.monotonic(), asyncio.create_task(ledger.run("trip-9", "book", work, lease=2, patience=3))
    await asyncio.wait([run], timeout=45)
    rig.need(cluster.nodes[1].poll() is not None, "the outage never began")
    if not run.done():
        return "with a patience and a timeout of 3 s, the call was still waiting after 45 s"
    print(f"the run ended after {time.monotonic() - began:.0f} s with {run.exception()!r}")


def scenario():
    with rig.Cluster() as cluster:
        return asyncio.new_event_loop().run_until_complete(attempt_in(cluster))


rig.main(scenario)
