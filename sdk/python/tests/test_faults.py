"""What callers are told against what a bank has charged, under load, while nodes freeze and die."""

import json
import os
import random
import signal
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from conftest import Bank, dev_cluster, eventually

import intentledger as il

CALLERS = 32


def test_no_refused_charge_is_made_and_no_step_finishes_unpaid(binary, tmp_path):
    bank, stop, rounds, told = Bank("bank"), threading.Event(), [0] * CALLERS, {}

    @il.protect(
        provider=bank.provider,
        intent=il.Intent("payment"),
        amount=lambda order: order,
        request=lambda: None,
        purpose="charge",
        currency="usd",
    )
    def charge(grant, order: int, fate: str):
        if fate == "refused":
            raise PermissionError("that needs a manager")
        if fate == "declined":
            raise il.Declined("too busy")
        token = grant.token
        if fate != "unsent":
            bank.charge(token, order)
        if fate != "paid":
            raise TimeoutError
        return "charged"

    def job(order, fate):
        with suppress(il.NotPerformed):
            return charge(order, fate)
        return "I will try later."

    def call(caller):
        fates = random.Random(caller)
        while not stop.is_set():
            order = 1 + caller + CALLERS * rounds[caller]
            fate = fates.choice(["paid", "refused", "declined", "lost", "unsent"])
            try:
                told[order] = ledger.run(f"order-{order}", "pay", lambda _: job(order, fate), allow_undone=False)  # noqa: B023
            except (PermissionError, il.LedgerError) as e:
                told[order] = type(e).__name__
            rounds[caller] += 1

    def progress():
        before = list(rounds)
        eventually(lambda: all(now > then + 2 for now, then in zip(rounds, before, strict=True)))

    with dev_cluster(binary, tmp_path, 3) as addresses, il.Ledger(addresses) as ledger:
        pids = [node["pid"] for node in json.loads((tmp_path / "cluster.json").read_text())["nodes"]]
        ledger.set_provider(bank.provider)
        ledger.serve(bank.provider)
        with ThreadPoolExecutor(CALLERS) as pool:
            callers = [pool.submit(call, caller) for caller in range(CALLERS)]
            try:
                for pid in pids:
                    progress()
                    os.kill(pid, signal.SIGSTOP)
                    time.sleep(1)
                    os.kill(pid, signal.SIGCONT)
                progress()
                os.kill(pids[0], signal.SIGKILL)
                progress()
            finally:
                stop.set()
        for caller in callers:
            caller.result()
        on_record = {order for order in told if ledger.effects(f"order-{order}")}

    print(Counter(told.values()))
    charges = Counter(bank.charges.values())  # Each order has an amount of its own.
    paid = {order for order, answer in told.items() if answer == "charged"}
    unpaid = {order for order, answer in told.items() if answer in ("PermissionError", "Unmet")}
    assert {"charged", "PermissionError", "Unmet"} <= set(told.values()) and "I will try later." not in told.values()
    assert max(charges.values()) == 1
    assert paid <= on_record <= charges.keys() and unpaid.isdisjoint(charges)
