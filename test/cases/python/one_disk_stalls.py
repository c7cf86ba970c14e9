"""One node's disk turns slow, and later hangs, while its process and network stay well. strace delays its syncs.
Right: jobs go on, at the usual pace within 15 s, and each invoice has one charge."""

import shutil
import statistics
import subprocess
import threading
import time

import intentledger as il
from run import dev_cluster

from kit import BIN, DIR, Shop, control, end, outcome, play, refused, serving, until, verdict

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


def delayed(load, pid, milliseconds):
    """The longest job of 20 s, and the mean time of the jobs of the last 5 s."""
    began, trace = time.monotonic(), DIR / f"trace-{milliseconds}"
    delay = f"inject=fsync,fdatasync:delay_enter={milliseconds}ms"
    tracer = subprocess.Popen(
        ["strace", "-f", "-qq", "-o", trace, "-e", "trace=fsync,fdatasync", "-e", delay, "-p", str(pid)]
    )
    time.sleep(20)
    jobs = [(at - began, took) for _, at, took in load.done if at + took > began]
    tracer.kill()
    tracer.wait()
    control("sync(" in trace.read_text(), "no sync was delayed")
    late = [took for at, took in jobs if at > 15] or [99]
    return round(max([took for _, took in jobs] or [99]), 2), round(statistics.mean(late), 3)


def main():
    if not shutil.which("strace"):
        end("SKIPPED", "it needs strace")
    with dev_cluster(BIN, DIR / "cluster") as (addr, nodes):
        load = Load(addr)
        control(load.advances(), "no job ran")
        slow = delayed(load, nodes[0]["pid"], 400)
        time.sleep(15)
        hung = delayed(load, nodes[1]["pid"], 60_000)
        right = max(slow[1], hung[1]) < 0.2 and load.advances() and load.audit()
        verdict(
            right,
            f"longest job and later mean, in s: syncs of 400 ms {slow}, hung {hung}; {bank.cents()} charges for {len(load.done)} invoices",
        )


play(main)
