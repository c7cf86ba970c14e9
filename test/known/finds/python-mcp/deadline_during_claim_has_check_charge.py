"""Python SDK: when an attempt's deadline passes while its claim is on the way, the check makes a charge that no tool
made.

The bank honours idempotency keys. The tool refuses any amount above a limit, before it reads its token, which
python-sdk.md calls safe. 600 attempts, 4 at a time, think until just before their `deadline`, and then ask for too
much. No process is killed or paused, no node fails, and nothing is between the worker and the nodes. `--far` adds 20
ms each way.

Right: the bank has charged nothing. The worker is alive, so it can give the grant back, as it does in the control,
where `asyncio.timeout` ends the same runs at the same moments."""

import asyncio
import collections
import random
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import rig

rig.with_sdk()
import intentledger as il

RUNS, LIMIT, FAR = 600, 0.25, "--far" in sys.argv
charges, entered = {}, set()


def repeat(claim):
    charges.setdefault(claim.token, (claim.task, claim.request["cents"]))
    return "paid"


bank = il.Provider("bank", check=il.checks.idempotent(repeat, key_life=86400))


@il.protect(provider=bank, intent=il.Intent("payment"), amount=lambda cents: cents)
async def pay(grant, cents):
    entered.add(il.AsyncAttempt.current().task)
    if cents > 100_000:
        raise PermissionError("that much needs a manager")
    charges[grant.token] = (il.AsyncAttempt.current().task, cents)
    return "paid"


async def run_all(addrs):
    ledger, ends, dice, room = il.AsyncLedger(addrs), collections.Counter(), random.Random(1), asyncio.Semaphore(4)
    await ledger.set_provider(bank)
    await ledger.serve(bank)

    async def one(task, early):
        async def work(_):
            await asyncio.sleep(began + LIMIT - early - time.monotonic())
            await pay(500_000)

        async with room:
            await asyncio.sleep(dice.random() * 0.02)
            began = time.monotonic()
            try:
                async with asyncio.timeout(LIMIT if rig.CONTROL else None):
                    await ledger.run(task, "pay", work, deadline=None if rig.CONTROL else LIMIT)
            except (PermissionError, TimeoutError, il.DeadlineExceeded) as error:
                ends[type(error).__name__] += 1

    await asyncio.gather(*(one(f"order-{i}", dice.random() * (0.1 if FAR else 0.03)) for i in range(RUNS)))
    await asyncio.sleep(8)  # Past every lease.
    print(f"{RUNS} runs ended with {dict(ends)}")
    rig.need(ends.total() == RUNS and ends["PermissionError"] < RUNS, "no run reached its limit")


def scenario():
    with rig.Cluster() as cluster:
        asyncio.run(run_all([rig.Relay(addr, 0.02).addr if FAR else addr for addr in cluster.addrs]))
    if charges:
        unseen = sum(task not in entered for task, _ in charges.values())
        return (
            f"the check charged 500,000 to {len(charges)} of {RUNS} orders; in {unseen} of them the tool was "
            "never called"
        )


rig.main(scenario)
