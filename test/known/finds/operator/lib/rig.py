"""A secured cluster on loopback, set up as docs/security.md says, and the calls that an operator makes.

BLACKBOX_BUILT=DIR          take `intentledger` from DIR, and build nothing
BLACKBOX_PORTS=25000-27499  the loopback ports to use
TMPDIR                      where the folders go"""

import base64
import contextlib
import hashlib
import http.client
import json
import os
import random
import re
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
from pathlib import Path
from types import SimpleNamespace

CONTROL = "--control" in sys.argv
LOW, HIGH = map(int, os.environ.get("BLACKBOX_PORTS", "25000-27499").split("-"))
OUTSIDE = {k: v for k, v in os.environ.items() if not k.startswith("INTENTLEDGER_")}


class Broke(Exception):
    """The rig failed, which says nothing of the product."""


class Refused(Exception):
    def __init__(self, code, message):
        super().__init__(f"{code}: {message}")
        self.code, self.message = code, message


def need(condition, what):
    if not condition:
        raise Broke(what)


def until(probe, what, seconds=30, pause=0.1):
    end = time.monotonic() + seconds
    while True:
        with contextlib.suppress(Refused):
            if got := probe():
                return got
        need(time.monotonic() < end, f"waited {seconds} s for {what}")
        time.sleep(pause)


def b64(text):
    return base64.b64encode(text.encode()).decode()


def free_ports(count):
    for _ in range(200):
        base = random.randrange(LOW, HIGH - count)
        with contextlib.ExitStack() as held, contextlib.suppress(OSError):
            for port in range(base, base + count):
                held.enter_context(socket.socket()).bind(("127.0.0.1", port))
            return base
    raise Broke("no free ports")


class Cluster:
    """One node for each letter of `racks`. Nothing runs until start()."""

    def __init__(self, binary, racks="abc", flags=(), secure=True):
        self.binary, self.flags, self.secure = str(binary), list(flags), secure
        self.folder = Path(tempfile.mkdtemp(prefix="operator-"))
        self.base, self.nodes, self.children, self.local = free_ports(2 * len(racks) + 8), [], [], threading.local()
        self.certs, self.key, self.ca = self.folder / "certs", None, None
        if secure:
            need(self.run("certs", "--dir", self.certs, "127.0.0.1").returncode == 0, "certs")
            self.key, self.ca = (self.certs / "first.key").read_text().strip(), self.certs / "ca.crt"
        self.join = ",".join(f"127.0.0.1:{self.base + 2 * i}" for i in range(min(3, len(racks))))
        for rack in racks:
            self.add(rack)

    def add(self, rack, authority=None):
        i = len(self.nodes)
        n = SimpleNamespace(
            name=f"n{i}",
            addr=f"127.0.0.1:{self.base + 2 * i}",
            peer=f"127.0.0.1:{self.base + 2 * i + 1}",
            process=None,
            data=self.folder / f"n{i}",
            log=self.folder / f"n{i}.log",
            certs=self.folder / f"n{i}-certs",
        )
        n.args = [
            "node",
            "--data",
            n.data,
            "--listen",
            n.addr,
            "--name",
            n.name,
            "--rack",
            rack,
            "--join",
            self.join,
            "--memory",
            "768MiB",
            *self.flags,
        ]
        if self.secure:
            shutil.copytree((authority or self.certs) / "nodes" / "127.0.0.1", n.certs)
            n.args += ["--certs", n.certs]
        self.nodes.append(n)
        return n

    def start(self, *nodes, wrapper=()):
        for n in nodes or self.nodes:
            with open(n.log, "ab") as log:
                n.process = subprocess.Popen(
                    [*wrapper, self.binary, *map(str, n.args)],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    env=OUTSIDE,
                )
            self.children.append(n.process)

    def stop(self, *nodes, by=signal.SIGTERM):
        for n in nodes:
            n.process.send_signal(by)
        for n in nodes:
            n.process.wait(30)

    def kill(self, *nodes):
        self.stop(*nodes, by=signal.SIGKILL)

    def meet(self):
        for n in self.nodes:
            until(lambda: len(self.call("Admin/Status", at=n).get("nodes", [])) == len(self.nodes), "the nodes to meet")

    def found(self, *flags, **how):
        self.start(**how)
        self.meet()
        self.must("init", *flags)
        self.whole()
        return self

    def whole(self, seconds=60, **how):
        """The test of docs/operations.md for restarting the next node."""

        def probe():
            s = self.call("Admin/Status", **how)
            return s.get("serving") and all(
                not r.get("waitsFor") and r["role"] in ("leader", "follower") and not p.get("movingTo")
                for p in [s["directory"], *s["partitions"]]
                for r in p["replicas"]
            )

        until(probe, "every replica to take full part", seconds)

    def run(self, *args, timeout=90):
        return subprocess.run(
            [self.binary, *map(str, args)], capture_output=True, text=True, env=OUTSIDE, timeout=timeout
        )

    def spawn(self, *args, at=None, key=None):
        env = dict(OUTSIDE, INTENTLEDGER_ADDR=(at or self.nodes[0]).addr)
        if self.secure:
            env.update(INTENTLEDGER_CA=str(self.ca), INTENTLEDGER_KEY=key or self.key)
        process = subprocess.Popen(
            [self.binary, *map(str, args)],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            env=env,
        )
        self.children.append(process)
        return process

    def cli(self, *args, timeout=90, **how):
        return ended(self.spawn(*args, **how), timeout)

    def must(self, *args, **how):
        done = self.cli(*args, **how)
        need(done.code == 0, f"{args}: {done}")
        return done.out

    def new_key(self, name, role, namespace, **how):
        return self.must("key", "create", name, "--role", role, "--namespace", namespace, **how).strip()

    def http(self, verb, path, body=None, at=None, key=None, timeout=10, headers=()):
        addr, pool = (at or self.nodes[0]).addr, vars(self.local)
        for reused in (addr in pool, False):
            conn = pool.pop(addr, None) or (
                http.client.HTTPSConnection(addr, timeout=timeout, context=ssl.create_default_context(cafile=self.ca))
                if self.secure
                else http.client.HTTPConnection(addr, timeout=timeout)
            )
            try:
                if conn.sock:
                    conn.sock.settimeout(timeout)
                conn.request(
                    verb,
                    path,
                    body,
                    {"Content-Type": "application/json", "Authorization": f"Bearer {key or self.key}", **dict(headers)},
                )
                response = conn.getresponse()
                text = response.read()
            except (OSError, http.client.HTTPException) as error:
                conn.close()
                if reused and not isinstance(error, TimeoutError):
                    continue
                raise Refused("no_answer", repr(error)) from None
            pool[addr] = conn
            return response.status, text.decode()

    def call(self, method, at=None, key=None, timeout=10, **body):
        path = f"/intentledger.v1.{method if '/' in method else 'Ledger/' + method}"
        status, text = self.http("POST", path, json.dumps(body), at, key, timeout)
        answer = json.loads(text)
        if status != 200:
            raise Refused(answer.get("code"), answer.get("message", ""))
        return answer

    def metrics(self, at, key=None):
        status, text = self.http("GET", "/metrics", at=at, key=key)
        if status != 200:
            raise Refused(str(status), text)
        return {name: float(value) for name, value in re.findall(r"^intentledger_(\S.*) (\S+)$", text, re.M)}

    def begin(self, task, step="book", lease_ms=600_000, **how):
        return self.call("Begin", task=task, step=step, attemptId=uuid.uuid4().hex, leaseMs=lease_ms, **how)["attempt"]

    def claim(self, attempt, kind="lodging", provider="hotels", **more):
        return self.call(
            "Claim", attempt=attempt, claimId=uuid.uuid4().hex, intent={"kind": kind}, provider=provider, **more
        )["claim"]["token"]

    def in_doubt(self, task, key=None, **more):
        """A call that timed out, in a step that was then given up."""
        attempt = self.begin(task, key=key)
        token = self.claim(attempt, key=key, **more)
        self.call("Fail", attempt=attempt, token=token, key=key)
        self.call("Release", attempt=attempt, key=key)
        return token

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for child in self.children:
            if child.poll() is None:
                child.kill()
            child.wait()
        for n in self.nodes:
            with contextlib.suppress(OSError):  # Its witness.
                os.remove(f"/dev/shm/intentledger-{os.geteuid()}-{hashlib.sha256(n.peer.encode()).hexdigest()[:32]}")
        shutil.rmtree(self.folder, ignore_errors=True)


def ended(process, timeout=90):
    out, err = process.communicate(timeout=timeout)
    return SimpleNamespace(code=process.returncode, out=out, err=err.strip())


def main(scenario):
    """`scenario(binary)` returns what was wrong, or nothing."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with tempfile.TemporaryDirectory(prefix="operator-") as folder:
            binary = Path(os.environ.get("BLACKBOX_BUILT") or folder, "intentledger").resolve()
            if not os.environ.get("BLACKBOX_BUILT"):
                subprocess.run(["go", "build", "-o", binary, "./cmd/intentledger"], check=True)
            wrong = scenario(binary)
    except Exception:
        traceback.print_exc(file=sys.stdout)
        print("BROKEN RIG")
        sys.exit(2)
    print(f"BUG: {wrong}" if wrong else "RIGHT")
    sys.exit(1 if wrong else 0)
