"""All three nodes run out of room under load, as equal volumes do. A limit on the size of files stands in for the full disk.
They are restarted three times while it lasts, and once more after room has been made.
Right: the cluster comes back with no other help, and each invoice has one charge."""

import os
import resource
import subprocess
import threading
import time

import intentledger as il
from run import dev_cluster

from kit import BIN, DIR, Shop, control, outcome, play, refused, serving, until, verdict

bank = Shop("bank")


class Load:
    """A queue's worker: it charges one invoice after another, and tries each until it is done."""

    def __init__(self, addr):
        self.ledger, self.done, self.going = serving(bank.keyed_provider(), addr=addr), [], True
        self.thread = threading.Thread(target=self.work, daemon=True)
        self.thread.start()

    def job(self, invoice):
        call = lambda grant: bank.once(grant.token, "charged", 1)
        work = lambda a: (
            a.perform(
                il.Intent("payment"), call, provider=bank.name, request={"cents": 1}, purpose="charge", currency="usd"
            ).token
        )
        return outcome(lambda: self.ledger.run(f"invoice-{invoice}", "pay", work))

    def work(self):
        while self.going:
            began = time.monotonic()
            while refused(token := self.job(len(self.done))):
                time.sleep(0.2)
            self.done.append((token, began, time.monotonic() - began))
            time.sleep(0.02)

    def advances(self, seconds=30):
        mark = len(self.done)
        return until(lambda: len(self.done) >= mark + 20, seconds)

    def audit(self):
        """Every job is delivered once more. Says whether each invoice then has one charge, the one that was reported."""
        self.going = False
        self.thread.join(60)
        same = all(self.job(n) == token and bank.find(token) for n, (token, *_) in enumerate(self.done))
        return same and bank.cents() == len(self.done)


FULL = (100, 100)


def main():
    with dev_cluster(BIN, DIR / "cluster") as (addr, nodes):
        load = Load(addr)
        control(load.advances(), "no job ran")
        for node in nodes:
            resource.prlimit(node["pid"], resource.RLIMIT_FSIZE, FULL)
        time.sleep(3)
        control(not load.advances(3), "the limit stopped nothing")
        for node in nodes:  # As a liveness probe would.
            outcome(lambda: os.kill(node["pid"], 9))

        limited = lambda: resource.setrlimit(resource.RLIMIT_FSIZE, FULL)
        for _ in range(3):
            tries = [
                subprocess.Popen(node["argv"], preexec_fn=limited, stderr=subprocess.PIPE, text=True) for node in nodes
            ]
            time.sleep(2)
            for one in tries:
                one.kill()
                said = one.communicate()[1].strip().splitlines()[-1:]
        began = time.monotonic()
        for node in nodes:
            subprocess.Popen(node["argv"])
        back, took = load.advances(60), time.monotonic() - began
        right = back and load.audit()
        verdict(
            right,
            f"back after {took:.0f} s: {back}; {bank.cents()} charges for {len(load.done)} invoices; while full it said {said}".replace(
                str(DIR), "."
            ),
        )


play(main)
