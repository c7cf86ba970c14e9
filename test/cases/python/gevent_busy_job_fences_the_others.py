"""A worker runs its jobs on gevent's patched threads, as Celery's and gunicorn's gevent pools do. Five jobs have charged a card,
and are waiting for a model, when a sixth computes in plain Python for longer than a lease. python-sdk.md: "the renewals run on
the client's own thread", and only native code that holds the interpreter's lock costs a lease.
Right: as on real threads, every job charges once and finishes. A client that refuses to work under gevent, before any charge, is fine."""

import sys

if "gevent" in sys.argv[2:]:
    from gevent import monkey

    monkey.patch_all()

import json
import threading
import time

import intentledger as il

from kit import Shop, child, control, name, play, refused, serving, show, together, verdict

JOBS = 6


def worker(pool):
    bank, charged, computed = Shop(pool), threading.Barrier(JOBS, timeout=60), threading.Event()

    def job(attempt, n):
        receipt = attempt.perform(
            il.Intent("payment"),
            lambda g: bank.act(g.token, "charged", 100),
            provider=bank.name,
            request="card",
            purpose="charge",
            currency="usd",
        ).receipt
        charged.wait()
        if n == 0:
            end = time.monotonic() + 9
            while time.monotonic() < end:
                pass
            computed.set()
        computed.wait(60)
        return receipt

    try:
        ledger = il.Ledger()
        told = together(lambda n: ledger.run(name(f"{pool}-{n}"), "pay", lambda attempt: job(attempt, n)), range(JOBS))
    except Exception as error:
        told = [error] * JOBS
    print(json.dumps([show(got) for got in told if refused(got)]))


def scenario(pool):
    bank = Shop(pool)
    serving(bank.provider())
    failures = json.loads(child(worker, pool).communicate()[0].splitlines()[-1])
    return len(bank.ever()), failures


def main():
    charges, failures = scenario("threads")
    control((charges, failures) == (JOBS, []), f"on real threads, {charges} charges, and {failures}")
    charges, failures = scenario("gevent")
    right = (charges, len(failures)) in ((JOBS, 0), (0, JOBS))
    verdict(right, f"{charges} charges, and {len(failures)} of {JOBS} jobs failed: {failures[:1]}")


play(main)
