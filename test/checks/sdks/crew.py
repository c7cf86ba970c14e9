"""Runs the workers, restarts those that die, and kills or freezes some from outside."""

import contextlib
import random
import signal
import sys
import threading
from pathlib import Path

import lab

WORKERS = Path(__file__).resolve().parent / "workers"
# A role and its agents. Chaos and chore workers are killed and frozen. Chore and steady workers serve the providers.
ROLES = ("calm", 48), ("chaos", 16), ("chaos", 16), ("chore", 0)


class Crew:
    def __init__(self, cluster, relays, go_worker, hub, record):
        self.relays = relays
        self.cluster, self.hub, self.record, self.mortal, self.over = cluster, hub, record, {}, threading.Event()
        self.commands = {sdk: [sys.executable, WORKERS / "worker.py", sdk] for sdk in ("pysync", "pyasync")}
        self.commands |= dict(ts=["node", WORKERS / "worker.mjs"], go=[go_worker])

    def __enter__(self):
        seats = [(sdk, *role) for sdk in self.commands for role in ROLES] + [("ts", "steady", 0)]
        for number, seat in enumerate(seats):
            threading.Thread(target=self.keep, args=(number, *seat), daemon=True).start()
        threading.Thread(target=self.harass, daemon=True).start()

    def __exit__(self, *_):
        self.over.set()

    def keep(self, number, sdk, role, agents):
        command = [*self.relays.before_client(number), *self.commands[sdk], role, str(agents), self.hub]
        with contextlib.suppress(OSError, lab.harness.Broken):  # The hub or the cluster has ended.
            while not self.over.wait(0.3):
                process = self.cluster.spawn(command)
                name = f"w0/{sdk}-{role}/{process.pid}"
                if role in ("chaos", "chore"):
                    self.mortal[threading.get_ident()] = process, name
                self.record(k="exit", w=name, rc=process.wait())

    def harass(self):
        with contextlib.suppress(OSError):
            while not self.over.wait(random.uniform(4, 12)):
                process, name = random.choice(list(self.mortal.values()))
                if random.random() < 0.5:
                    self.record(k="kill", w=name, where="outside")
                    process.kill()
                else:
                    self.record(k="stop", w=name, where="outside", d=(seconds := random.uniform(6, 11)))
                    process.send_signal(signal.SIGSTOP)
                    threading.Timer(seconds, process.send_signal, [signal.SIGCONT]).start()
