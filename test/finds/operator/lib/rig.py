"""What this folder's scripts share: clusters of real nodes, a JSON client's steps, the commands, and verdicts."""

import contextlib
import datetime
import json
import os
import random
import signal
import socket
import sys
import time
import traceback
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "checks" / "blackbox"))
import fleet
import harness
import lab
from fleet import granted, room, why
from harness import Broken, Refused, check, eventually, new_id, together

__all__ = ["Refused", "check", "eventually", "granted", "new_id", "room", "together", "why"]

CONTROL = "--control" in sys.argv
PAYMENT = {"kind": "payment"}


def free_ports(count=50):
    """As the harness's, but a port whose connections have just closed counts as free."""
    for base in random.sample(harness.PORTS[::count], len(harness.PORTS) // count):
        with contextlib.suppress(OSError), contextlib.ExitStack() as held:
            for port in range(base, base + count):
                probe = held.enter_context(socket.socket())
                probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                probe.bind(("127.0.0.1", port))
            return base
    raise Broken(f"no free ports in {harness.PORTS}")


harness.free_ports = free_ports


def terms(purpose, currency="usd", **more):
    return {"purpose": f"PURPOSE_{purpose.upper()}", "currency": currency, **more}


def stamp():
    return datetime.datetime.now(datetime.UTC).isoformat(timespec="milliseconds")


def within(seconds, probe):
    end = harness.now() + seconds
    while not (held := probe()) and harness.now() < end:
        time.sleep(0.2)
    return held


class Site(lab.Lab):
    """A cluster, with its operator and a worker."""

    def open(self, partitions=4, **how):
        self.client = self.found(partitions=partitions, **how)
        self.client.set_provider(name="bank")
        return self

    def empty(self):
        self.start()
        self.meet()
        self.client = self.api()
        return self

    def tool(self, *args, show=True, seconds=90):
        """(exit code, output) of an operator's command."""
        code, output = self.cli(*map(str, args), "--addr", ",".join(self.addrs), seconds=seconds)
        if show:
            words = (arg.name if isinstance(arg, Path) else arg for arg in args)
            print("$ intentledger", *words, f"\n{output}\n[exit {code}]", flush=True)
        return code, output

    def must(self, *args, show=False, **how):
        code, output = self.tool(*args, show=show, **how)
        check(code == 0, f"{args[0]} exited with {code}: {output[-400:]}")
        return output

    def sheet(self, *lines):
        path = self.folder / "sheet.csv"
        path.write_text("\n".join(lines) + "\n", encoding="utf-8")
        print(*lines, sep="\n")
        return path

    def reconcile(self, lines, *flags, provider="bank"):
        file = self.sheet(*lines)
        return self.tool("reconcile", "--provider", provider, "--file", file, "--receipts", "string", *flags)

    def claim(self, task, step, intent=PAYMENT, provider="bank", **fields):
        """(attempt, token) of a call that is under way."""
        attempt = self.client.begin(task, step).attempt
        return attempt, self.client.grant(attempt, intent, provider=provider, **fields)

    def step(self, task, step, receipt, intent=PAYMENT, **fields):
        """A whole step of one call. Returns its token."""
        attempt, token = self.claim(task, step, intent, **fields)
        self.client.call("Commit", attempt=attempt, token=token, receipt=json.dumps(receipt).encode(), finish=True)
        return token

    def doubt(self, task, step, intent=PAYMENT, **fields):
        """A step whose call gets no answer. Returns its token."""
        attempt, token = self.claim(task, step, intent, **fields)
        self.client.call("Release", attempt=attempt)
        return token

    def entries(self, task):
        return [json.loads(line) for line in self.must("task", "entries", task, "--json").splitlines()]

    def money(self, task, field="paid"):
        return sum(int(entry[field]) for entry in self.entries(task))

    def erased(self, task):
        closure = self.client.call("Review/DescribeTask", task=task).closure
        return bool(closure and closure.shrunk_at_ms)

    def back_up(self):
        self.must("backup", "--to", self.binary.parent / f"backup-{self.base}")

    def lose_and_restore(self):
        """Returns the new cluster, which is held."""
        self.__exit__()
        new = Site(self.binary).empty()
        new.must("restore", "--from", self.binary.parent / f"backup-{self.base}", "--partitions", 5)
        new.await_whole()
        return new

    def release(self):
        self.must("release-hold", "--accept-data-loss")


def main(scenario, seconds=240):
    """scenario(binary) returns what went wrong, or None. An exception means that the rig broke."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    signal.alarm(seconds)
    try:
        with lab.product() as binary:
            try:
                wrong = scenario(binary)
            finally:
                while fleet.FLEETS:
                    fleet.FLEETS.pop().__exit__()
        code, verdict = (1, f"BUG: {wrong}") if wrong else (0, "RIGHT")
    except (Exception, KeyboardInterrupt) as error:
        traceback.print_exc()
        code, verdict = 2, f"RIG BROKE: {error!r}"
    sys.stderr.flush()
    print(verdict, flush=True)
    os._exit(code)
