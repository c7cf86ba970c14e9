"""A secured cluster of separate processes, and a plain JSON client for it."""

import base64
import contextlib
import copy
import http.client
import json
import os
import random
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CONTROL = "--control" in sys.argv
LOW, HIGH = map(int, os.environ.get("BLACKBOX_PORTS", "30000-31999").split("-"))
ADMIN = [
    "Status",
    "CreateKey",
    "ListKeys",
    "NarrowKey",
    "RevokeKey",
    "ConfirmKey",
    "ListAudit",
    "Drain",
    "Remove",
    "ReleaseHold",
]
LEDGER = [
    "Begin",
    "Renew",
    "Decide",
    "Finish",
    "Release",
    "Claim",
    "ClaimAll",
    "CheckTurn",
    "Mark",
    "Commit",
    "Fail",
    "Resolve",
    "Report",
    "OpenTurn",
    "EndTurnCall",
    "PauseTurn",
    "SetTask",
    "GetTask",
    "ListEffects",
    "ListEntries",
    "GetStanding",
    "SetProvider",
    "PollChores",
    "Settle",
]


class Refused(Exception):
    def __init__(self, code, message, body=b""):
        super().__init__(f"{code}: {message}")
        self.code, self.message, self.body = code, message, body
        self.passing = code in ("no_answer", "unavailable", "resource_exhausted", "deadline_exceeded", "canceled")


def b64(text):
    return base64.b64encode(text.encode()).decode()


def unb64(text):
    return base64.urlsafe_b64decode(text.replace("+", "-").replace("/", "_") + "=" * (-len(text) % 4))


def new_id():
    return uuid.uuid4().hex[:16]


def now_ms():
    return int(time.time() * 1000)


def each(job, items, threads=16):
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(job, items))


def until(probe, what, seconds=30):
    end = time.monotonic() + seconds
    while not (result := probe()):
        if time.monotonic() > end:
            raise TimeoutError(f"waited {seconds} s for {what}")
        time.sleep(0.1)
    return result


def free_ports(count=20):
    bases = list(range(LOW, HIGH - count + 2, count))
    for base in random.sample(bases, len(bases)):
        with contextlib.suppress(OSError), contextlib.ExitStack() as held:
            for port in range(base, base + count):
                held.enter_context(socket.create_server(("127.0.0.1", port)))
            return base
    raise OSError("no free ports")


class Cluster:
    def __init__(self, folder):
        self.folder, self.nodes, self.others, self.twins = folder, {}, [], []
        if built := os.environ.get("BLACKBOX_BUILT"):
            self.binary = Path(built, "intentledger")
        else:
            self.binary = folder / "intentledger"
            subprocess.run(["go", "build", "-o", self.binary, "./cmd/intentledger"], check=True)

    def start(self, count=3, partitions=4, flags=lambda n: [], init=True):
        self.base, self.flags, certs = free_ports(), flags, self.folder / "certs"
        self.addrs = [f"127.0.0.1:{self.base + 2 * n}" for n in range(count)]
        subprocess.run([self.binary, "certs", "--dir", certs, "127.0.0.1"], check=True, capture_output=True)
        self.first = (certs / "first.key").read_text().strip()
        self.env = os.environ | {
            "INTENTLEDGER_ADDR": ",".join(self.addrs),
            "INTENTLEDGER_CA": str(certs / "ca.crt"),
            "INTENTLEDGER_KEY": self.first,
        }
        self.tls = ssl.create_default_context(cafile=certs / "ca.crt")
        for n in range(count):
            self.spawn(n)

        def have_met():
            done = self.run("status", "--addr", self.addrs[0])
            return all(addr in done.stdout + done.stderr for addr in self.addrs) and "refused" not in done.stderr

        until(have_met, "the nodes to meet", 60)
        if init:
            self.command(
                "init", "--addr", self.addrs[0], "--partitions", str(partitions), "--replicas", str(min(count, 3))
            )
        return self

    def spawn(self, n):
        argv = [
            self.binary,
            "node",
            "--data",
            self.folder / f"n{n}",
            "--name",
            f"n{n}",
            "--rack",
            f"r{n}",
            "--listen",
            self.addrs[n],
        ]
        argv += ["--certs", self.folder / "certs/nodes/127.0.0.1", "--memory", "1GiB", *self.flags(n)]
        if "--join-peer" not in argv:
            argv += ["--join", ",".join(self.addrs)]
        with (self.folder / f"n{n}.log").open("a") as log:
            self.nodes[n] = subprocess.Popen(argv, stdout=log, stderr=log)

    def kill(self, n):
        self.nodes[n].kill()
        self.nodes[n].wait()

    def run(self, *words, key=None, timeout=120):
        env = self.env | ({"INTENTLEDGER_KEY": key} if key else {})
        return subprocess.run([self.binary, *words], env=env, capture_output=True, text=True, timeout=timeout)

    def command(self, *words, **options):
        done = self.run(*words, **options)
        if done.returncode:
            raise RuntimeError(f"{words}: {done.stderr}")
        return done.stdout.strip()

    def background(self, *words, key=None, **options):
        self.others.append(
            subprocess.Popen(
                [self.binary, *words], env=self.env | ({"INTENTLEDGER_KEY": key} if key else {}), **options
            )
        )
        return self.others[-1]

    def key(self, name, role, namespace, *more):
        return Caller(self, self.command("key", "create", name, "--role", role, "--namespace", namespace, *more))

    def beside(self, name):
        """Starts three empty nodes with the same certificates, for a restore or a standby."""
        twin = copy.copy(self)
        twin.folder, twin.nodes, twin.others, twin.twins = self.folder / name, {}, [], []
        shutil.copytree(self.folder / "certs", twin.folder / "certs")
        self.twins.append(twin)
        return twin.start(init=False)

    def dead(self):
        return [n for n, node in self.nodes.items() if node.poll() is not None]

    def last_words(self, n):
        lines = (self.folder / f"n{n}.log").read_text(errors="replace").splitlines()
        return next((line[:200] for line in lines if "panic" in line or "fatal" in line), lines[-1][:200])

    def stop(self):
        for twin in self.twins:
            twin.stop()
        for process in [*self.others, *self.nodes.values()]:
            process.kill()
            process.wait()


class Caller:
    """Calls with one key. Each thread has its own connections."""

    def __init__(self, cluster, secret):
        self.cluster, self.secret, self.local = cluster, secret, threading.local()

    def once(self, method, at=0, service=None, timeout=15, **fields):
        service = service or ("Admin" if method in ADMIN else "Ledger" if method in LEDGER else "Review")
        pool = vars(self.local)
        conn = pool.pop(at, None) or http.client.HTTPSConnection(
            self.cluster.addrs[at], context=self.cluster.tls, timeout=timeout
        )
        try:
            if conn.sock:
                conn.sock.settimeout(timeout)
            headers = {"Content-Type": "application/json", "Authorization": "Bearer " + self.secret}
            conn.request("POST", f"/intentledger.v1.{service}/{method}", json.dumps(fields).encode(), headers)
            answer = conn.getresponse()
            body = answer.read()
        except (OSError, http.client.HTTPException) as error:
            conn.close()
            raise Refused("no_answer", repr(error)) from None
        pool[at] = conn
        parsed = json.loads(body)
        if answer.status != 200:
            raise Refused(parsed.get("code"), parsed.get("message", ""), body)
        return parsed

    def call(self, method, patience=30, **fields):
        end = time.monotonic() + patience
        while True:
            try:
                return self.once(method, **({"at": random.randrange(len(self.cluster.addrs))} | fields))
            except Refused as refusal:
                if not refusal.passing or time.monotonic() > end:
                    raise
                time.sleep(0.05)

    def begin(self, task, step, **more):
        return self.call("Begin", task=task, step=step, attempt_id=new_id(), lease_ms=60000, **more)["attempt"]

    def claim(self, attempt, provider, kind, subject="", amount=0, **more):
        return self.call(
            "Claim",
            attempt=attempt,
            claim_id=new_id(),
            intent={"kind": kind, "subject": subject},
            provider=provider,
            amount=amount,
            **more,
        )

    def make(self, task, step, provider, kind, subject="", amount=0, receipt="done", **more):
        """Runs a whole step of one call, and returns its token."""
        attempt = self.begin(task, step)
        token = self.claim(attempt, provider, kind, subject, amount, **more)["claim"]["token"]
        self.call("Commit", attempt=attempt, token=token, receipt=b64(receipt), finish=True)
        return token

    def pages(self, method, **fields):
        cursor = ""
        while True:
            page = self.call(method, cursor=cursor, **fields)
            yield page
            if not (cursor := page.get("nextCursor")):
                return


def main(trial):
    """trial(cluster) returns whether the bug showed, and a line."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as cleanup:
        try:
            cluster = Cluster(Path(folder))
            cleanup.callback(cluster.stop)
            showed, line = trial(cluster)
            print("BUG:" if showed else "right:", line)
            status = int(bool(showed))
        except Exception:
            traceback.print_exc()
            print("the rig broke")
            status = 2
    sys.stdout.flush()
    os._exit(status)
