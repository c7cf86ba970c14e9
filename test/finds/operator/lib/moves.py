"""The rig of the folder `leads`, which has keys, standbys and clocks, with 0.7.0 and a few of an operator's habits added."""

import datetime
import importlib.util
import json
import os
import re
import signal
import subprocess
from pathlib import Path

spec = importlib.util.spec_from_file_location("leads_rig", Path(__file__).resolve().parents[2] / "leads/lib/rig.py")
rig = importlib.util.module_from_spec(spec)
spec.loader.exec_module(rig)
CONTROL, Refused, main, new_id, wait_for, b64 = rig.CONTROL, rig.Refused, rig.main, rig.new_id, rig.wait_for, rig.b64


def earlier_release(lab):
    """The program of 0.7.0. EARLIER_BUILT may name a folder that has it."""
    if not (built := os.environ.get("EARLIER_BUILT")):
        built = lab.dir / "earlier"
        built.mkdir()
        source = subprocess.run(["git", "archive", "b9761348"], check=True, capture_output=True).stdout
        subprocess.run(["tar", "-x"], input=source, cwd=built, check=True)
        subprocess.run(["go", "build", "./cmd/intentledger"], cwd=built, check=True)
    return f"{built}/intentledger"


def terms(purpose, **more):
    return {"purpose": f"PURPOSE_{purpose.upper()}", "currency": "usd", **more}


def stamp():
    return datetime.datetime.now(datetime.UTC).isoformat(timespec="milliseconds")


class Cluster(rig.Cluster):
    def tool(self, *args, **more):
        """Runs and prints an operator's command."""
        done = self.cli(*args, check=False, **more)
        words = (arg.name if isinstance(arg, Path) else arg for arg in args)
        print("$ intentledger", *words, f"\n{done.stdout}{done.stderr}[exit {done.returncode}]", flush=True)
        return done

    def level(self):
        return int(self.call("Admin/Status").get("level", 0))

    def whole(self):
        def ready(addr):
            tls = self.lab.tls
            how = rig.http.client
            conn = how.HTTPSConnection(addr, timeout=3, context=tls) if tls else how.HTTPConnection(addr, timeout=3)
            try:
                conn.request("GET", "/readyz?whole")
                return conn.getresponse().status == 200
            except OSError:
                return False
            finally:
                conn.close()

        wait_for(lambda: all(map(ready, self.addrs)), "every node to be whole", 60)
        return self

    def roll(self, program, *which):
        """Restarts nodes one at a time, on another program."""
        own, self.lab.program = self.lab.program, program
        for i in which or range(len(self.addrs)):
            self.kill(i, how=signal.SIGTERM)
            self.start(i)
            self.whole()
        self.lab.program = own

    def restore(self, folder, *flags):
        self.said = self.lab.run("restore", "--from", folder, "--addr", self.addrs[0], "--partitions", 5, *flags).stdout
        return self

    def back_up(self):
        self.cli("backup", "--to", self.lab.dir / f"backup-{self.name}")

    def lose_and_restore(self):
        self.kill()
        return Cluster(self.lab, self.name + "r").restore(self.lab.dir / f"backup-{self.name}")

    def sheet(self, lines):
        (self.lab.dir / "sheet.csv").write_text("\n".join(lines) + "\n")
        print(*lines, sep="\n")
        return self.lab.dir / "sheet.csv"

    def reconcile(self, provider, lines, *flags):
        return self.tool(
            "reconcile", "--provider", provider, "--file", self.sheet(lines), "--receipts", "string", *flags
        )

    def step(self, task, step, receipt, purpose, amount, terms_too=None, **more):
        """A whole step of one call, at the bank unless it is for lodging. Returns its token."""
        kind = more.setdefault("intent", {"kind": "lodging" if purpose == "book" else "payment"})["kind"]
        more |= {"provider": "bank" if kind == "payment" else "hotel", "terms": terms(purpose, **terms_too or {})}
        return self.book(task, step, json.dumps(receipt), amount=amount, **more)

    def paid(self, task, kind="payment"):
        entries = self.call("Ledger/ListEntries", {"task": task}).get("entries", [])
        return sum(int(entry.get("paid", 0)) for entry in entries if entry["kind"] == kind)

    def listed(self, task):
        return [
            end for c in self.call("Ledger/GetTask", {"task": task}).get("open", []) for end in c.get("looseEnds", [])
        ]


def time_to_reconcile_from(said):
    """Unix time in what `restore` or `promote` has printed, or 0 if it asks for the providers' whole books."""
    if not (found := re.search(r"what was made since (\d{4}-\d\d-\d\d[T ][\d:.]+)", said)):
        return 0
    return datetime.datetime.fromisoformat(found[1]).replace(tzinfo=datetime.UTC).timestamp()
