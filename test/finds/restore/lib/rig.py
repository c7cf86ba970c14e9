"""What this folder's scripts share: clusters of three real nodes, the checkout's Python SDK, a provider that keeps books, and verdicts."""

import contextlib
import csv
import datetime
import json
import os
import random
import signal
import socket
import subprocess
import sys
import threading
import time
import tomllib
import traceback
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "checks" / "blackbox"))

import fleet
import harness
import lab
from harness import Broken, Msg, Refused, check, eventually, new_id, together  # noqa: F401
from lab import Lab

CONTROL = "--control" in sys.argv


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


def sdk(folder, source=Path("sdk/python")):
    """Imports the checkout's SDK. Its packages are installed in `folder`, unless this Python has them."""
    sys.path.insert(0, str((source / "src").resolve()))
    try:
        import intentledger
    except ImportError:
        wanted = tomllib.loads((source / "pyproject.toml").read_text())["project"]["dependencies"]
        subprocess.run([sys.executable, "-m", "venv", folder / "venv"], check=True)
        subprocess.run([folder / "venv/bin/pip", "install", "-q", "--target", folder / "packages", *wanted], check=True)
        sys.path.insert(1, str(folder / "packages"))
        for name in [name for name in sys.modules if name.startswith("intentledger")]:
            del sys.modules[name]
        import intentledger
    return intentledger


def tool(cluster, *args, show=True, seconds=90):
    """(exit code, output) of an operator's command."""
    code, output = cluster.cli(*map(str, args), "--addr", cluster.addrs[0], seconds=seconds)
    if show:
        print(
            "$ intentledger",
            *(a.name if isinstance(a, Path) else a for a in args),
            f"\n{output}\n[exit {code}]",
            flush=True,
        )
    return code, output


def must(cluster, *args, **how):
    code, output = tool(cluster, *args, **{"show": False, **how})
    check(code == 0, f"{args[0]} exited with {code}: {output[-400:]}")
    return output


def stamp(seconds):
    return datetime.datetime.fromtimestamp(seconds, datetime.UTC).isoformat(timespec="milliseconds")


def restored(binary, folder, partitions=5):
    cluster = Lab(binary)
    cluster.start()
    cluster.meet()
    must(cluster, "restore", "--from", folder, "--partitions", partitions)
    cluster.await_whole()
    return cluster


class Shop:
    """A fencing provider. Each call is a line of its statement, with every column that docs/reconcile.md asks for."""

    COLUMNS = (
        "token",
        "id",
        "amount",
        "currency",
        "purpose",
        "status",
        "of",
        "key",
        "task",
        "step",
        "kind",
        "subject",
        "from",
        "to",
        "request",
        "needs",
        "on-loss",
        "budget",
        "accounts",
        "exclusive",
    )

    def __init__(self, il, name):
        self.il, self.name, self.lines, self.by_token, self.barred, self.lock = (
            il,
            name,
            [],
            {},
            set(),
            threading.RLock(),
        )
        self.provider = il.Provider(name, check=il.checks.fencing(self.find_or_bar), cancel=self.cancel)
        self.open = True

    def add(self, **line):
        with self.lock:
            check(self.open, "the provider is not reached")
            line = {
                "id": f"{self.name}_{len(self.lines) + 1}",
                "status": "succeeded",
                "at": time.time(),
                "currency": "usd",
                **line,
            }
            self.lines.append(line)
            if line.get("token"):
                self.by_token[line["token"]] = line
            return line

    def call(self, attempt, intent, before=None, after=None, **options):
        """One protected call, which the provider records."""

        def send(grant):
            token = grant.token
            before and before()
            with self.lock:
                if token in self.barred:
                    raise self.il.Declined("barred")
                follows = grant.purpose in ("capture", "release", "add", "refund")
                shared = dict(task=attempt.task, step=attempt.step, kind=intent.kind, subject=intent.subject)
                line = self.add(token=token, amount=grant.amount, purpose=grant.purpose, **shared)
                if intent.span:
                    line["from"], line["to"] = intent.span
                if follows:
                    line.update(of=grant.sale_receipt, key=grant.key or "none")
                else:
                    line.update(
                        request=json.dumps(options["request"], separators=(",", ":")),
                        budget=options.get("budget", ""),
                        needs=" + ".join(need.kind for need in options.get("needs", ())),
                        accounts=" + ".join(options.get("accounts", ())),
                        exclusive="yes" if options.get("exclusive") else "",
                        **{"on-loss": options.get("on_loss", "")},
                    )
                if grant.purpose == "capture" and options.get("releases_rest"):
                    self.add(purpose="release", of=line["of"], key="none", amount="", **shared)
            after and after()
            return line["id"]

        return attempt.perform(intent, send, provider=self.provider, **{"currency": "usd", **options})

    def find_or_bar(self, claim):
        with self.lock:
            if line := self.by_token.get(claim.token):
                return line["id"]
            self.barred.add(claim.token)

    def cancel(self, claim):
        with self.lock:
            first = [*claim.amended, claim][0]
            sale = self.by_token[first.token]
            if not sale.get("cancelled"):
                self.add(purpose="cancel", of=sale["id"], amount=self.paid(sale), task=sale["task"])
                sale["cancelled"] = True
        return self.il.Finding("cancelled")

    def paid(self, sale):
        signs = dict(book=1, charge=1, capture=1, add=1, refund=-1, cancel=-1)
        return sum(
            signs[line["purpose"]] * line["amount"]
            for line in self.lines
            if line["purpose"] in signs and sale["id"] in (line["id"], line.get("of"))
        )

    def net(self, task):
        return sum(self.paid(line) for line in self.lines if line["task"] == task and not line.get("of"))

    def story(self, task):
        return ", ".join(f"{line['purpose']} {line['amount']}".strip() for line in self.lines if line["task"] == task)

    def statement(self, path, since=0, until=float("inf"), edit=lambda line: line):
        with open(path, "w", newline="") as file:
            writer = csv.DictWriter(file, self.COLUMNS, extrasaction="ignore")
            writer.writeheader()
            writer.writerows(edit(dict(line)) for line in self.lines if since <= line["at"] < until)
        return path


class Firm:
    """A cluster, a worker's client, a hotel and a bank, and the manual's steps for a restore."""

    def __init__(self, binary):
        self.binary, self.folder, self.il = binary, binary.parent, sdk(binary.parent)
        self.hotel, self.bank = Shop(self.il, "hotel"), Shop(self.il, "bank")
        self.cluster = Lab(binary)
        self.cluster.found(partitions=4)
        self.connect()
        for shop in self.hotel, self.bank:
            self.ledger.set_provider(shop.provider)
        self.serve()

    def connect(self):
        self.ledger = self.il.Ledger(self.cluster.addrs, silence=3)

    def serve(self):
        for shop in self.hotel, self.bank:
            self.ledger.serve(shop.provider)

    def back_up(self):
        """The statements will begin a little before the backup's time."""
        time.sleep(0.3)
        self.since = time.time()
        time.sleep(0.3)
        must(self.cluster, "backup", "--to", self.folder / "backup")

    def lose_and_restore(self):
        self.hotel.open = self.bank.open = False
        self.cluster.__exit__()
        with contextlib.suppress(Exception):
            self.ledger.close()
        self.cluster = restored(self.binary, self.folder / "backup")
        self.hotel.open = self.bank.open = True

    def reconcile(self, shop, *flags, show=True, **how):
        file = shop.statement(self.folder / f"{shop.name}.csv", self.since, **how)
        if show:
            print(file.read_text(), end="")
        return tool(
            self.cluster,
            "reconcile",
            "--provider",
            shop.name,
            "--file",
            file,
            "--since",
            stamp(self.since),
            "--receipts",
            "string",
            "--apply",
            *flags,
            show=show,
        )

    def release(self):
        must(self.cluster, "release-hold", "--accept-data-loss")
        self.connect()
        self.serve()

    def run(self, task, step, work, **options):
        """Runs a step, and prints how it ended. It returns the ledger's refusal, if there is one."""
        try:
            self.ledger.run(task, step, lambda attempt: work(attempt) and None, **{"patience": 15, **options})
        except self.il.LedgerError as error:
            print(f"{task}/{step}: {type(error).__name__}: {error}", flush=True)
            return error
        print(f"{task}/{step}: done", flush=True)


def main(scenario):
    """scenario(binary) returns what went wrong, or None. An exception means that the rig broke."""

    def stop(*_):
        raise KeyboardInterrupt("told to stop")

    signal.signal(signal.SIGTERM, stop)
    signal.signal(signal.SIGALRM, stop)
    signal.alarm(int(os.environ.get("BLACKBOX_SECONDS", 280)))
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
        code, verdict = 2, f"RIG BROKE: {error}"
    sys.stderr.flush()
    print(verdict, flush=True)
    os._exit(code)
