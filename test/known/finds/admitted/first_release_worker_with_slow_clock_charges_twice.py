"""A worker of 0.1.0, whose clock is behind, checks a charge whose idempotency key the provider has forgotten.

The key lives 8 s, and the claim is at least 10 s old. By the worker's clock it is 1 s old.

Right: the call is not repeated. Wrong: it is, and the card is charged twice. --control: the clock is right."""

import time

from lib.rig import CONTROL, FIRST, Lab, check, main, release, room, run_with_sdk

PROGRAM = """
import threading, time
import intentledger as il

right, checked = time.time, threading.Event()


def told(what):
    def ask(claim):
        print(what)
        checked.set()
        return "receipt"

    return ask


with il.Ledger() as ledger:
    time.sleep(max(0, {charged_at} + 10 - right()))
    behind = {slow} * (right() - {charged_at} - 1)
    time.time = lambda: right() - behind
    ledger.serve(il.Provider("bank", check=il.checks.idempotent(told("repeated"), key_life=8, search=told("searched"))))
    checked.wait(20)
"""


def scenario(binary):
    source = release(FIRST)
    with Lab(binary) as cluster:
        api = cluster.found(partitions=1)
        api.set_provider(name="bank")
        attempt = api.begin("trip", "pay").attempt
        token = api.grant(attempt, room("trip", "payment"), provider="bank", request=b"300", amount=300)
        charged_at = time.time()
        api.call("Fail", attempt=attempt, token=token)
        did = run_with_sdk(source, cluster, PROGRAM.format(charged_at=charged_at, slow=not CONTROL))
        check(did, "the worker got no check")
        if "repeated" in did:
            return "the worker repeated a charge whose key was forgotten"


main(scenario)
