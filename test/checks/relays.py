"""Runs `intentledger relay` between clients and nodes, and kills, pauses and cuts off one relay at a time."""

import collections
import random
import signal
import subprocess
import threading
import time

import lab
import packets

FIRST_GROUP = 61000  # Each relay runs in a group of its own, by which its packets are known.


class Relays:
    def __init__(self, cluster: lab.Lab, count: int) -> None:
        self.cluster, self.addrs = cluster, [cluster.addr(12 - n) for n in range(count)]
        self.over, self.struck = threading.Event(), collections.Counter()
        self.wrong: list[str] = []
        self.processes = [self.start(n) for n in range(count)]
        self.harasser = threading.Thread(target=self.harass if count else None, daemon=True)
        self.harasser.start()

    def start(self, n: int) -> subprocess.Popen:
        group = ["setpriv", f"--regid={FIRST_GROUP + n}", "--clear-groups"]
        flags = ["--listen", self.addrs[n], "--addr", ",".join(self.cluster.addrs)]
        secrets = ["--ca", self.cluster.certs / "ca.crt"] if self.cluster.certs else []
        return self.cluster.spawn([*group, "env", "-i", self.cluster.binary, "relay", *flags, *secrets])

    def before_client(self, number: int) -> list[str]:
        """What goes before the command of a client, so that it finds the ledger. One in eight has no relay, and some have all."""
        if not self.addrs or number % 8 == 7:
            return []
        addrs = ",".join(self.addrs) if number % 3 == 0 else self.addrs[number % len(self.addrs)]
        return ["env", "-u", "INTENTLEDGER_CA", f"INTENTLEDGER_ADDR={addrs}"]

    def harass(self) -> None:
        try:
            while not self.over.wait(random.uniform(1, 6)):
                n, fault = random.randrange(len(self.addrs)), random.choice([self.end, self.pause, self.cut_off])
                lab.check((code := self.processes[n].poll()) is None, f"a relay exited by itself with {code}")
                fault(n, random.uniform(0.1, random.choice([1, 4, 10])))
                self.struck[fault.__name__] += 1
        except Exception as error:
            self.wrong.append(f"relays: {error!r}")

    def end(self, n: int, seconds: float) -> None:
        self.processes[n].send_signal(random.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM]))
        self.processes[n].wait(30)
        time.sleep(seconds)
        self.processes[n] = self.start(n)

    def pause(self, n: int, seconds: float) -> None:
        self.processes[n].send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        self.processes[n].send_signal(signal.SIGCONT)

    def cut_off(self, n: int, seconds: float) -> None:
        """From one node or all, in one direction or both. What TCP still holds arrives afterwards."""
        ways = packets.to_and_from(*random.sample(self.cluster.addrs, random.choice([1, len(self.cluster.addrs)])))
        with packets.dropping(
            random.sample(ways, random.randint(1, 2)), random.choice([20, 100, 100]), FIRST_GROUP + n
        ):
            time.sleep(seconds)

    def calm(self) -> None:
        self.over.set()
        self.harasser.join()
        lab.check(not self.wrong, self.wrong)
        if self.addrs:
            print("relays:", dict(self.struck))
