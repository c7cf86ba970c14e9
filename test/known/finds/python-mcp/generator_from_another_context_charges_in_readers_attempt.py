"""Python SDK: a generator that is resumed in another context has its thread's call recorded in that one's attempt.

A job yields inside `with ledger.begin("order", ...)`. Its consumer, in another context, begins a step of another task
and resumes it. The job charges on a thread, with a copy of its context.

Right: the charge is in the job's task, or is refused. In the control the job charges on its own thread."""

import contextvars
from concurrent.futures import ThreadPoolExecutor
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import rig

rig.with_sdk()
import intentledger as il


@il.protect(provider="bank", intent=il.Intent("payment"), amount=100)
def charge(grant):
    return grant.token


def job(ledger):
    with ledger.begin("order", "pay"), ThreadPoolExecutor(1) as pool:
        yield "paying"
        yield charge() if rig.CONTROL else pool.submit(contextvars.copy_context().run, charge).result()


def scenario():
    with rig.Cluster():
        ledger = il.Ledger()
        ledger.set_provider(il.Provider("bank"))
        running = job(ledger)
        contextvars.Context().run(next, running)
        try:
            ledger.run("report", "watch", lambda _: list(running))
        except il.LedgerError as error:
            rig.need(not rig.CONTROL, repr(error))
        strangers = ledger.standing("report").totals
    return strangers and f"the order's charge is in the consumer's task: {strangers}"


rig.main(scenario)
