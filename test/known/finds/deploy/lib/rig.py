"""Nodes as processes on loopback, the calls that their users make, and the tools that the scripts need.

BLACKBOX_BUILT=DIR          take `intentledger` from DIR, and build nothing
BLACKBOX_PORTS=24000-27999  the loopback ports to use
FINDS_CACHE=DIR             keeps helm, Prometheus, Python packages and the first release between runs"""

import base64
import contextlib
import fcntl
import hashlib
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
from pathlib import Path
from types import SimpleNamespace

CONTROL = "--control" in sys.argv
FIRST_RELEASE = "001f5b8"
LOW, HIGH = map(int, os.environ.get("BLACKBOX_PORTS", "24000-27999").split("-"))
CACHE = Path(os.environ.get("FINDS_CACHE") or Path(tempfile.gettempdir(), "finds-cache"))
PLAIN = {k: v for k, v in os.environ.items() if not k.startswith("INTENTLEDGER_")}
now = time.monotonic
cleanup = contextlib.ExitStack()


class Broke(Exception):
    """The rig failed, which says nothing of the product."""


class Refused(Exception):
    def __init__(self, code, message):
        super().__init__(f"{code}: {message}")
        self.code, self.message = code, message


def need(condition, what):
    if not condition:
        raise Broke(what)


def within(seconds, probe, pause=0.2):
    """The probe's first true value, or None."""
    end = now() + seconds
    while True:
        with contextlib.suppress(Refused):
            if got := probe():
                return got
        if now() > end:
            return None
        time.sleep(pause)


def until(probe, what, seconds=60, pause=0.2):
    got = within(seconds, probe, pause)
    need(got, f"waited {seconds} s for {what}")
    return got


def b64(data):
    return base64.b64encode(data if isinstance(data, bytes) else data.encode()).decode()


def folder():
    return Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="deploy-", ignore_cleanup_errors=True)))


given = set()


def ports(count):
    """The first of `count` free ports in a row."""
    for _ in range(500):
        base = random.randrange(LOW, HIGH - count)
        wanted = set(range(base, base + count))
        with contextlib.ExitStack() as held, contextlib.suppress(OSError):
            if not wanted & given:
                for port in wanted:
                    held.enter_context(socket.socket()).bind(("127.0.0.1", port))
                given.update(wanted)
                return base
    raise Broke("no free ports")


def spawn(argv, log=None, env=None, **how):
    """A process that ends with the script."""
    with open(log or os.devnull, "ab") as out:
        process = subprocess.Popen(
            list(map(str, argv)),
            **{"stdin": subprocess.DEVNULL, "stdout": out, "stderr": out, "env": PLAIN | (env or {}), **how},
        )
    cleanup.callback(lambda: (process.kill(), process.wait()))
    return process


def tool(name, package):
    """A program from the path, or else from conda-forge."""
    if found := shutil.which(name):
        return found
    home = CACHE / package
    if not (home / "bin" / name).exists():
        CACHE.mkdir(parents=True, exist_ok=True)
        with open(__file__) as lock:  # Installs that run at once spoil each other in micromamba's cache.
            fcntl.flock(lock, fcntl.LOCK_EX)
            subprocess.run(
                ["micromamba", "create", "-q", "-y", "-p", home, "-c", "conda-forge", package],
                check=True,
                stdout=subprocess.DEVNULL,
            )
    return str(home / "bin" / name)


def packages(*wanted):
    """A folder with these Python packages."""
    home = CACHE / ("py-" + hashlib.sha256(repr((sys.version, wanted)).encode()).hexdigest()[:12])
    if not (home / "ready").exists():
        subprocess.run(
            [
                sys.executable,
                "-m",
                "pip",
                "-q",
                "--disable-pip-version-check",
                "install",
                "--root-user-action=ignore",
                "--upgrade",
                "--target",
                home,
                *wanted,
            ],
            check=True,
        )
        (home / "ready").touch()
    return home


def first_release():
    """The source of the first release, from this checkout's history."""
    home = CACHE / FIRST_RELEASE
    if not (home / "ready").exists():
        home.mkdir(parents=True, exist_ok=True)
        archive = subprocess.run(["git", "archive", FIRST_RELEASE], capture_output=True, check=True).stdout
        subprocess.run(["tar", "-x", "-C", home], input=archive, check=True)
        (home / "ready").touch()
    return home


def first_program():
    binary = first_release() / "intentledger"
    if not binary.exists():
        subprocess.run(["go", "build", "-o", binary, "./cmd/intentledger"], cwd=binary.parent, check=True)
    return binary


def forget_witness(node):
    """What a reboot does, or the end of a pod."""
    with contextlib.suppress(FileNotFoundError):
        os.remove(f"/dev/shm/intentledger-{os.geteuid()}-{hashlib.sha256(node.peer.encode()).hexdigest()[:32]}")


class Api:
    """The calls and commands of a cluster's users. It needs self.binary, self.nodes, self.ca and self.key."""

    def http(self, verb, path, body=None, at=None, key=None, timeout=10):
        addr, pool = (at or self.nodes[0]).addr, vars(vars(self).setdefault("_local", threading.local()))
        for reused in (addr in pool, False):
            conn = pool.pop(addr, None) or (
                http.client.HTTPSConnection(addr, timeout=timeout, context=ssl.create_default_context(cafile=self.ca))
                if self.ca
                else http.client.HTTPConnection(addr, timeout=timeout)
            )
            try:
                if conn.sock:
                    conn.sock.settimeout(timeout)
                conn.request(
                    verb, path, body, {"Content-Type": "application/json", "Authorization": f"Bearer {key or self.key}"}
                )
                response = conn.getresponse()
                text = response.read().decode()
            except (OSError, http.client.HTTPException) as error:
                conn.close()
                if reused and not isinstance(error, TimeoutError):
                    continue
                raise Refused("no_answer", repr(error)) from None
            pool[addr] = conn
            return response.status, text

    def call(self, method, at=None, key=None, timeout=10, **body):
        status, text = self.http(
            "POST",
            f"/intentledger.v1.{method if '/' in method else 'Ledger/' + method}",
            json.dumps(body),
            at,
            key,
            timeout,
        )
        try:
            answer = json.loads(text)
        except ValueError:
            raise Refused(str(status), text) from None
        if status != 200:
            raise Refused(answer.get("code"), answer.get("message", ""))
        return answer

    def insist(self, method, **how):
        """Repeats a call while the cluster asks for that, as the SDKs do."""
        for _ in range(100):
            try:
                return self.call(method, **how)
            except Refused as refused:
                if refused.code not in ("unavailable", "resource_exhausted", "no_answer"):
                    raise
                time.sleep(0.2)
        raise Broke(f"{method} was never answered")

    def begin(self, task, step="book", lease_ms=600_000, **how):
        return self.insist("Begin", task=task, step=step, attemptId=uuid.uuid4().hex, leaseMs=lease_ms, **how)[
            "attempt"
        ]

    def claim(self, attempt, provider="hotels", kind="lodging", **how):
        return self.insist(
            "Claim", attempt=attempt, claimId=uuid.uuid4().hex, intent={"kind": kind}, provider=provider, **how
        )

    def book(self, task, receipt=b"booked", **how):
        attempt = self.begin(task, **how)
        token = self.claim(attempt, **how)["claim"]["token"]
        self.insist("Commit", attempt=attempt, token=token, receipt=b64(receipt), finish=True, **how)
        return token

    def in_doubt(self, task, provider="hotels", **how):
        """A call that timed out, in a step that was then given up."""
        attempt = self.begin(task, **how)
        token = self.claim(attempt, provider, **how)["claim"]["token"]
        self.insist("Fail", attempt=attempt, token=token, **how)
        self.insist("Release", attempt=attempt, **how)
        return token

    def env(self, at=None, key=None):
        secured = {"INTENTLEDGER_CA": str(self.ca), "INTENTLEDGER_KEY": key or self.key} if self.ca else {}
        return {"INTENTLEDGER_ADDR": at.addr if at else ",".join(n.addr for n in self.nodes), **secured}

    def cli(self, *args, at=None, key=None, binary=None, timeout=120):
        done = subprocess.run(
            [binary or self.binary, *map(str, args), "--addr", (at or self.nodes[0]).addr],
            env=PLAIN | self.env(at, key),
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=timeout,
        )
        return SimpleNamespace(code=done.returncode, out=done.stdout, err=done.stderr.strip())

    def must(self, *args, **how):
        done = self.cli(*args, **how)
        need(done.code == 0, f"{args}: {done}")
        return done.out

    def new_key(self, name, role, namespace):
        return self.must("key", "create", name, "--role", role, "--namespace", namespace).strip()

    def is_whole(self, **how):
        status = self.call("Admin/Status", **how)
        return status.get("serving") and all(
            not r.get("waitsFor") and r["role"] in ("leader", "follower") and not p.get("movingTo")
            for p in [status["directory"], *status["partitions"]]
            for r in p["replicas"]
        )

    def whole(self, seconds=90, **how):
        until(lambda: self.is_whole(**how), "every replica to take full part", seconds)


class Cluster(Api):
    """A node for each letter of `racks`, set up as docs/security.md says, or keyless."""

    def __init__(self, binary, racks="abc", flags=(), secure=True):
        self.binary, self.flags, self.home, self.nodes, self.ca, self.key = (
            binary,
            list(flags),
            folder(),
            [],
            None,
            None,
        )
        self.base, self.seeds = ports(2 * len(racks) + 8), min(3, len(racks))
        if secure:
            subprocess.run(
                [binary, "certs", "--dir", self.home / "certs", "127.0.0.1"], check=True, stdout=subprocess.DEVNULL
            )
            self.ca, self.key = self.home / "certs/ca.crt", (self.home / "certs/first.key").read_text().strip()
        for rack in racks:
            self.add(rack)

    def add(self, rack):
        i = len(self.nodes)
        n = SimpleNamespace(
            name=f"n{i}",
            addr=f"127.0.0.1:{self.base + 2 * i}",
            peer=f"127.0.0.1:{self.base + 2 * i + 1}",
            process=None,
            binary=self.binary,
            data=self.home / f"n{i}",
            log=self.home / f"n{i}.log",
            certs=self.home / f"n{i}-certs",
        )
        join = ",".join(f"127.0.0.1:{self.base + 2 * j}" for j in range(self.seeds))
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
            join,
            *self.flags,
        ]
        if self.ca:
            shutil.copytree(self.home / "certs/nodes/127.0.0.1", n.certs)
            n.args += ["--certs", n.certs]
        cleanup.callback(forget_witness, n)
        self.nodes.append(n)
        return n

    def start(self, *nodes, flags=()):
        for n in nodes or self.nodes:
            n.process = spawn([n.binary, *n.args, *flags], n.log)

    def stop(self, *nodes, by=signal.SIGTERM):
        for n in nodes or self.nodes:
            n.process.send_signal(by)
        for n in nodes or self.nodes:
            n.process.wait(60)

    def found(self, *flags):
        self.start()
        for n in self.nodes:
            until(lambda: len(self.call("Admin/Status", at=n).get("nodes", [])) == len(self.nodes), "the nodes to meet")
        self.must("init", *flags, binary=self.nodes[0].binary)
        self.whole()
        return self


def main(scenario):
    """`scenario(binary)` returns what was wrong, or nothing."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    sys.stdout.reconfigure(line_buffering=True)
    try:
        with cleanup:
            binary = Path(os.environ.get("BLACKBOX_BUILT") or folder(), "intentledger").resolve()
            if not os.environ.get("BLACKBOX_BUILT"):
                subprocess.run(["go", "build", "-o", binary, "./cmd/intentledger"], check=True)
            wrong = scenario(binary)
    except Exception:
        traceback.print_exc(file=sys.stdout)
        print("BROKEN RIG")
        sys.exit(2)
    print(f"BUG: {wrong}" if wrong else "RIGHT")
    sys.exit(1 if wrong else 0)
