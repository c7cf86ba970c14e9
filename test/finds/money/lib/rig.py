"""A cluster of real nodes, a client of its JSON API, and a provider that keeps books of its own."""

import base64
import contextlib
import http.client
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import uuid
from pathlib import Path

CONTROL = "--control" in sys.argv
REVIEW = {
    "DescribeTask",
    "GetHistory",
    "ListWaiting",
    "FindClaim",
    "CloseTask",
    "Import",
    "FenceAttempt",
    "SetRetention",
    "SetAccount",
    "GetAccount",
    "ListAccounts",
    "GetSlots",
    "ListSpending",
    "SetFeed",
    "ReadFeed",
}
NUMBERS = {
    "amount",
    "paid",
    "held",
    "refunded",
    "used",
    "asked",
    "limit",
    "spent",
    "reserved",
    "from",
    "to",
    "commitSeq",
    "periodStartMs",
    "periodEndMs",
}
TRANSIENT = {"no_answer", "unavailable", "resource_exhausted", "deadline_exceeded", "canceled"}


class Broken(Exception):
    """The rig could not set the case up."""


class Refused(Exception):
    def __init__(self, code, message):
        super().__init__(message if code == "failed_precondition" else f"{code}: {message}")
        self.why = message.partition(":")[0] if code == "failed_precondition" else code


class Msg(dict):
    def __getattr__(self, name):
        return self.get(name, 0 if name in NUMBERS else Msg())


def decoded(value, name=None):
    if isinstance(value, dict):
        return Msg((k, decoded(v, k)) for k, v in value.items())
    if isinstance(value, list):
        return [decoded(v) for v in value]
    return int(value) if name in NUMBERS else value


def need(holds, what):
    if not holds:
        raise Broken(what)


def eventually(probe, what, seconds=20):
    end = time.monotonic() + seconds
    while not (result := probe()):
        need(time.monotonic() < end, f"waited {seconds} s for {what}")
        time.sleep(0.05)
    return result


def b64(value):
    return base64.b64encode(json.dumps(value).encode()).decode()


def new_id():
    return uuid.uuid4().hex[:16]


def intent(kind, subject=None, span=None):
    return {"kind": kind, "subject": subject, "span": span and {"from": span[0], "to": span[1]}}


class Cluster:
    """`intentledger dev` in a folder of its own."""

    def __init__(self, nodes=3, env=None):
        self.count, self.env, self.children, self.nodes, self.local = nodes, env, [], [], threading.local()
        self.folder, self.shunned, self.patience, self.timeout = Path(tempfile.mkdtemp(prefix="money-")), {}, 20, 10

    def __enter__(self):
        try:
            built = os.environ.get("BLACKBOX_BUILT")
            self.binary = Path(built or self.folder, "intentledger")
            if not built:
                subprocess.run(["go", "build", "-o", self.binary, "./cmd/intentledger"], check=True)
            self.env = os.environ | (self.env(self.folder) if self.env else {})
            dev = self.spawn(
                [
                    self.binary,
                    "dev",
                    "--dir",
                    self.folder / "dev",
                    "--nodes",
                    str(self.count),
                    "--racks",
                    str(min(self.count, 3)),
                    "--base-port",
                    str(self.free_ports()),
                ]
            )

            def ready():
                need(dev.poll() is None, "dev has exited: " + (self.folder / "log").read_text()[-500:])
                with contextlib.suppress(FileNotFoundError, ValueError):
                    return json.loads((self.folder / "dev" / "cluster.json").read_text())["nodes"]

            self.nodes = eventually(ready, "the cluster", 90)
            self.addrs = [node["addr"] for node in self.nodes]
            return self
        except BaseException:
            self.__exit__()
            raise

    def __exit__(self, *_):
        self.closed = True
        for child in self.children:
            if child.poll() is None:
                os.killpg(child.pid, signal.SIGKILL)
                child.wait()
        for node in self.nodes:
            self.signal(node, signal.SIGKILL)
        time.sleep(0.2)
        shutil.rmtree(self.folder, ignore_errors=True)

    def free_ports(self):
        low, high = map(int, os.environ.get("BLACKBOX_PORTS", "20000-20999").split("-"))
        for base in random.sample(range(low, high - 18, 20), len(range(low, high - 18, 20))):
            with contextlib.suppress(OSError), contextlib.ExitStack() as held:
                for port in range(base, base + 2 * self.count):
                    held.enter_context(socket.create_server(("127.0.0.1", port)))
                return base
        raise Broken("no free ports")

    def spawn(self, argv):
        with (self.folder / "log").open("ab") as log:
            self.children.append(
                subprocess.Popen(
                    argv, env=self.env, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
                )
            )
        return self.children[-1]

    def running(self, node):
        with contextlib.suppress(OSError):
            return self.folder.name.encode() in Path(f"/proc/{node['pid']}/cmdline").read_bytes()

    def signal(self, node, number):
        if self.running(node):
            with contextlib.suppress(ProcessLookupError):
                os.kill(node["pid"], number)

    def kill(self, node):
        self.signal(node, signal.SIGKILL)
        eventually(lambda: not self.running(node), "a node to die")
        time.sleep(0.3)

    def restart(self, node):
        node["pid"] = self.spawn(node["argv"]).pid

    def command(self, *words):
        done = subprocess.run(
            [self.binary, *words, "--addr", ",".join(self.addrs)], capture_output=True, text=True, timeout=60
        )
        need(
            done.returncode == 0 or ("--troubled" in words and done.stdout),
            f"{' '.join(words)}: {done.stdout}{done.stderr}",
        )
        return done.stdout

    def once(self, method, **fields):
        addr = random.choice([a for a in self.addrs if self.shunned.get(a, 0) < time.monotonic()] or self.addrs)
        pool, timeout = vars(self.local), self.timeout + (fields.get("waitMs") or 0) / 1000
        conn = pool.pop(addr, None) or http.client.HTTPConnection(addr, timeout=timeout)
        try:
            if conn.sock:
                conn.sock.settimeout(timeout)
            conn.request(
                "POST",
                f"/intentledger.v1.{'Review' if method in REVIEW else 'Ledger'}/{method}",
                json.dumps(fields).encode(),
                {"Content-Type": "application/json"},
            )
            response = conn.getresponse()
            answer = json.loads(response.read())
        except (OSError, ValueError, http.client.HTTPException) as error:
            conn.close()
            self.shunned[addr] = time.monotonic() + 1
            raise Refused("no_answer", repr(error)) from None
        pool[addr] = conn
        if response.status != 200:
            raise Refused(answer.get("code"), answer.get("message", ""))
        return decoded(answer)

    def call(self, method, **fields):
        """Repeats the same request until its answer is definite."""
        end = time.monotonic() + self.patience
        while True:
            try:
                return self.once(method, **fields)
            except Refused as refusal:
                if refusal.why not in TRANSIENT or time.monotonic() > end:
                    raise
                time.sleep(0.05)

    def account(self, name, limit, currency="usd", **more):
        self.call("SetAccount", name=name, limit=limit, currency=currency, **more)
        return name

    def used(self, name, **more):
        """An account follows its tasks within moments, so this waits until it has stood still."""
        seen = []
        while len(seen) < 4 or len(set(seen[-4:])) > 1:
            time.sleep(0.15)
            seen.append(self.call("GetAccount", name=name, **more).account.used)
        return seen[-1]


class Provider:
    """Keeps what it has really taken for each task. Its worker does what docs/money.md says: a cancel refunds
    claim.part.paid, less a fee, and releases claim.part.held. A check bars a token that has not been used."""

    def __init__(self, cluster, name, **settings):
        self.cluster, self.name, self.lock = cluster, name, threading.RLock()
        self.calls, self.cancelled, self.paid, self.fee, self.works = {}, {}, {}, 0, threading.Event()
        self.works.set()
        cluster.call("SetProvider", name=name, **settings)
        threading.Thread(target=self.serve, daemon=True).start()

    def move(self, task, amount):
        with self.lock:
            self.paid[task] = self.paid.get(task, 0) + amount

    def send(self, claim, receipt=None):
        with self.lock:
            if claim.token not in self.calls:
                self.calls[claim.token] = receipt or {"id": "id_" + new_id()}
                sign = {"PURPOSE_REFUND": -1, "PURPOSE_HOLD": 0, "PURPOSE_RELEASE": 0}.get(claim.part.get("purpose"), 1)
                self.move(claim.task, sign * claim.part.amount)
            return self.calls[claim.token]

    def serve(self):
        while not hasattr(self.cluster, "closed"):
            with contextlib.suppress(Refused):
                for chore in self.cluster.call(
                    "PollChores", provider=self.name, waitMs=500, heedsSearchOnly=True
                ).chores:
                    self.works.wait()
                    claim = chore.claim
                    self.cluster.call(
                        "Settle",
                        findings=[
                            {"task": claim.task, "token": claim.token, "choreId": chore.id} | self.do(chore.kind, claim)
                        ],
                    )

    def do(self, kind, claim):
        with self.lock:
            if kind == "CHORE_KIND_CHECK":
                made = self.calls.get(claim.token)
                return (
                    {"outcome": "OUTCOME_EXISTS", "receipt": b64(made), "pending": bool(claim.pending)}
                    if made
                    else {"outcome": "OUTCOME_BARRED"}
                )
            if claim.token not in self.cancelled:
                self.cancelled[claim.token] = min(self.fee, claim.part.paid)
                self.move(claim.task, self.cancelled[claim.token] - claim.part.paid)
            return {"outcome": "OUTCOME_CANCELLED", "amount": self.cancelled[claim.token], "coversAmendments": True}


class Task:
    def __init__(self, cluster, name=None):
        self.cluster, self.name = cluster, name or "trip-" + new_id()[:6]

    def step(self, name=None, **more):
        return Step(self, name or "step-" + new_id()[:6], **more)

    def do(self, *args, **more):
        """A step of one call."""
        step = self.step()
        claim = step.do(*args, **more)
        step.finish()
        return claim

    def report(self, claim, outcome, **more):
        return self.cluster.call("Report", token=claim.token, outcome="REPORT_" + outcome, **more).claim

    def record(self, sale, purpose, key, amount=None, outcome="CONFIRMED"):
        """What the SDKs' ledger.record sends."""
        return self.report(sale, outcome, amount=amount, terms={"purpose": "PURPOSE_" + purpose.upper(), "key": key})

    def entries(self):
        found, cursor = [], 0
        while True:
            page = self.cluster.call("ListEntries", task=self.name, cursor=cursor)
            found += page.entries
            if not (cursor := page.get("nextCursor")):
                return found

    def paid(self, provider):
        return sum(entry.paid for entry in self.entries() if entry.provider == provider.name)

    def standing(self):
        return [effect.claim for effect in self.cluster.call("GetStanding", task=self.name).effects]

    def listed(self):
        """The names of its loose ends, and the states of its other open claims."""
        claims = self.cluster.call("GetTask", task=self.name).open
        return [
            re.sub("^(LOOSE_END|CLAIM_STATE)_", "", name)
            for claim in claims
            for name in claim.looseEnds or [claim.state]
        ]


class Step:
    def __init__(self, task, name, **more):
        self.task, self.name, self.call = task, name, task.cluster.call
        self.begun = self.call(
            "Begin",
            **{"task": task.name, "step": name, "attemptId": new_id(), "leaseMs": 120_000, "takeover": True} | more,
        )
        self.attempt, self.seq = self.begun.attempt, 0

    def claim(
        self,
        provider,
        slot,
        purpose,
        amount=0,
        key=None,
        of=None,
        needs=(),
        currency="usd",
        terms=None,
        what=None,
        differs="REFUSE",
        **more,
    ):
        self.seq += 1
        stated = {"purpose": "PURPOSE_" + purpose.upper(), "currency": currency, "key": key, "of": of and of.token} | (
            terms or {}
        )
        fields = {
            "attempt": self.attempt,
            "claimId": new_id(),
            "intent": slot,
            "provider": provider.name,
            "amount": amount,
            "terms": stated,
            "request": b64([purpose, amount, key, what]),
            "ifDiffers": "IF_DIFFERS_" + differs,
            "seq": self.seq,
            "waitMs": 5000,
            "needs": [{"token": n["token"]} if "token" in n else {"intent": n} for n in needs],
        }
        return self.call("Claim", **fields | more)

    def commit(self, claim, receipt, **more):
        return self.call("Commit", attempt=self.attempt, token=claim.token, receipt=b64(receipt), **more).claim

    def do(self, provider, *args, receipt=None, pending=False, **more):
        """Claims, calls the provider if that is granted, and commits."""
        answer = self.claim(provider, *args, **more)
        if not answer.granted:
            return Msg(answer.claim, handed=True)
        return self.commit(answer.claim, provider.send(answer.claim, receipt), pending=pending)

    def resolve(self, claim, how, **more):
        self.seq += 1
        return self.call(
            "Resolve",
            **{
                "attempt": self.attempt,
                "token": claim.token,
                "resolution": "RESOLUTION_" + how,
                "seq": self.seq,
                "waitMs": 10_000,
            }
            | more,
        ).claim

    def finish(self, **more):
        self.call("Finish", attempt=self.attempt, **more)

    def release(self):
        self.call("Release", attempt=self.attempt)


def refusal_of(action):
    """The refusal that an action gets, or None."""
    try:
        action()
    except Refused as refusal:
        return refusal


def main(case, **how):
    """case(cluster) returns what is wrong, as a list of sentences."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with Cluster(**how) as cluster:
            wrong = case(cluster)
        code, line = (1, "BUG: " + "; ".join(wrong)) if wrong else (0, "RIGHT")
    except BaseException as error:
        traceback.print_exc()
        code, line = 2, f"RIG BROKE: {error!r}"
    sys.stderr.flush()
    print(line, flush=True)
    os._exit(code)
