"""One pod of three stays down after a restart. A second is then replaced: it stops cleanly and keeps its volume, but not its
/dev/shm. The third comes back half a minute later.
Right: each invoice has one charge, and the two serve meanwhile or `status` says what they wait for."""

import hashlib
import os
import subprocess
import threading
import time
from pathlib import Path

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


def delete_pod(node):
    """Stops it, and removes its witness, which storage.md says is always safe."""
    os.kill(node["pid"], 15)
    time.sleep(4)
    peer = f"127.0.0.1:{int(node['addr'].split(':')[1]) + 1}"
    Path(f"/dev/shm/intentledger-{os.geteuid()}-{hashlib.sha256(peer.encode()).hexdigest()[:32]}").unlink()


def main():
    with dev_cluster(BIN, DIR / "cluster") as (addr, nodes):
        load = Load(addr)
        control(load.advances(), "no job ran")
        delete_pod(nodes[2])
        control(load.advances(), "two nodes did not serve")
        delete_pod(nodes[1])
        subprocess.Popen(nodes[1]["argv"])
        served = load.advances(30)
        status = subprocess.run([BIN, "status", "--addr", nodes[0]["addr"]], capture_output=True, text=True)
        explained = status.returncode and f"word from {nodes[2]['name']}" in status.stdout
        began = time.monotonic()
        subprocess.Popen(nodes[2]["argv"])
        back, took = load.advances(60), time.monotonic() - began
        right = (served or explained) and back and load.audit()
        verdict(
            right,
            f"two of three served: {served}; status says why: {bool(explained)}; back {took:.0f} s after the third; {bank.cents()} charges for {len(load.done)} invoices",
        )


play(main)
