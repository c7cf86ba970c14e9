"""Three real nodes on loopback, the repository's own load driver, and a probe that uses a new connection for each call."""

import contextlib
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
import time
import traceback
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CONTROL = "--control" in sys.argv
BEGAN = time.monotonic()


def say(*words):
    print(f"[{time.monotonic() - BEGAN:4.0f} s]", *words, flush=True)


def free_ports(count=20):
    low, high = map(int, os.environ.get("BLACKBOX_PORTS", "30000-31999").split("-"))
    bases = list(range(low, high - count + 2, count))
    for base in random.sample(bases, len(bases)):
        with contextlib.suppress(OSError), contextlib.ExitStack() as held:
            for port in range(base, base + count):
                held.enter_context(socket.socket()).bind(("127.0.0.1", port))
            return base
    raise RuntimeError("no free ports")


def wait_for(test, what, seconds=60):
    end = time.monotonic() + seconds
    while not test():
        if time.monotonic() > end:
            raise RuntimeError(f"waited {seconds} s for {what}")
        time.sleep(0.2)


def fetch(port, path, body=None, timeout=5, certs=None):
    """(status, bytes), or (0, the error) if there is no answer."""
    conn, headers = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout), {"Content-Type": "application/json"}
    if certs:
        conn = http.client.HTTPSConnection(
            "127.0.0.1", port, timeout=timeout, context=ssl.create_default_context(cafile=certs / "ca.crt")
        )
        headers["Authorization"] = "Bearer " + (certs / "first.key").read_text().strip()
    try:
        conn.request("GET" if body is None else "POST", path, body, headers)
        answer = conn.getresponse()
        return answer.status, answer.read()
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error).encode()
    finally:
        conn.close()


class Cluster:
    def __init__(self, flags=(), partitions=12, folder=None, port=None, cpus=None, env=None, secure=False):
        self.flags, self.partitions, self.keep, self.cpus = list(flags), partitions, bool(folder), cpus
        self.folder = Path(folder or tempfile.mkdtemp(prefix="stalls-"))
        self.port, self.nodes, self.children = port or free_ports(), {}, []
        self.env = {"GOMAXPROCS": "2"} if env is None else env  # The manual's two cores for a node.
        self.certs, self.client_env = secure and self.folder / "certs", {"INTENTLEDGER_ADDR": self.addrs()}

    def program(self, name, package):
        built = Path(os.environ.get("BLACKBOX_BUILT", self.folder), name)
        if not built.exists():
            built = self.folder / name
        if not built.exists():
            subprocess.run(["go", "build", "-o", built, package], check=True)
        return str(built)

    def __enter__(self):
        try:
            self.folder.mkdir(exist_ok=True)
            self.ledger = self.program("intentledger", "./cmd/intentledger")
            if self.certs:
                self.command("certs", "--dir", self.certs, "127.0.0.1").check_returncode()
                self.flags += ["--certs", self.certs / "nodes/127.0.0.1"]
                self.client_env |= {
                    "INTENTLEDGER_CA": str(self.certs / "ca.crt"),
                    "INTENTLEDGER_KEY": (self.certs / "first.key").read_text().strip(),
                }
            founded = (self.folder / "n0").exists()
            for n in range(3):
                self.start(n)
            if not founded:
                wait_for(lambda: self.command("init", "--partitions", self.partitions).returncode == 0, "init")
            wait_for(lambda: all(map(self.whole, range(3))), "a whole cluster", 120)
            return self
        except BaseException:
            self.__exit__()
            raise

    def __exit__(self, *_):
        for child in self.children:
            child.send_signal(signal.SIGCONT)
            child.terminate() if child in self.nodes.values() else child.kill()
        for child in self.children:
            try:
                child.wait(5)
            except subprocess.TimeoutExpired:
                child.kill()
                child.wait()
        if not self.keep:
            shutil.rmtree(self.folder, ignore_errors=True)

    def addr(self, n):
        return f"127.0.0.1:{self.port + 2 * n}"

    def addrs(self):
        return ",".join(map(self.addr, range(3)))

    def spawn(self, argv, log, cpus=None, env=None):
        argv = (["taskset", "-c", cpus] if cpus else []) + list(map(str, argv))
        with open(self.folder / log, "ab") as out:
            self.children.append(
                subprocess.Popen(argv, stdin=subprocess.DEVNULL, stdout=out, stderr=out, env=os.environ | (env or {}))
            )
        return self.children[-1]

    def start(self, n, *flags):
        self.nodes[n] = self.spawn(
            [
                self.ledger,
                "node",
                "--data",
                self.folder / f"n{n}",
                "--listen",
                self.addr(n),
                "--name",
                f"n{n}",
                "--rack",
                f"r{n}",
                "--join",
                self.addrs(),
                "--pprof",
                f"127.0.0.1:{self.port + 10 + n}",
                *self.flags,
                *flags,
            ],
            f"n{n}.log",
            self.cpus and self.cpus[n],
            self.env,
        )

    def stop(self, n, how=signal.SIGKILL):
        self.nodes[n].send_signal(how)
        self.nodes[n].wait()

    def command(self, *words, timeout=30):
        return subprocess.run(
            [self.ledger, *map(str, words)],
            capture_output=True,
            text=True,
            timeout=timeout,
            env=os.environ | self.client_env,
        )

    def whole(self, n):
        return fetch(self.port + 2 * n, "/readyz?whole", certs=self.certs)[0] == 200

    def log(self, name):
        return (self.folder / (f"n{name}.log" if isinstance(name, int) else name)).read_text(errors="replace")

    def metrics(self, n):
        status, text = fetch(self.port + 2 * n, "/metrics", timeout=2, certs=self.certs)
        lines = [line.rsplit(" ", 1) for line in text.decode().splitlines() if line[:1] != "#"] if status == 200 else []
        return {name.removeprefix("intentledger_"): float(value) for name, value in lines}

    def mib(self, n, field="VmRSS"):
        for line in Path(f"/proc/{self.nodes[n].pid}/status").read_text().splitlines():
            if line.startswith(field):
                return int(line.split()[1]) // 1024
        return 0

    def short(self, n):
        """Whether the node's last word on its memory is that it is short."""
        text = self.log(n)
        return text.rfind("short of memory: shedding") > max(
            text.rfind("no longer short of memory"), text.rfind("msg=listening")
        )

    def call(self, n, method, timeout=5, **fields):
        status, text = fetch(self.port + 2 * n, f"/intentledger.v1.{method}", json.dumps(fields), timeout, self.certs)
        return (True, json.loads(text)) if status == 200 else (False, text.decode(errors="replace")[:130])

    def step(self, n, task=None, step="s"):
        """Begins and finishes one step. Returns None, or why that failed."""
        ok, answer = self.call(
            n,
            "Ledger/Begin",
            task=task or "probe-" + uuid.uuid4().hex,
            step=step,
            attemptId=uuid.uuid4().hex,
            leaseMs=20000,
        )
        if ok:
            ok, answer = self.call(n, "Ledger/Finish", attempt=answer["attempt"])
        return None if ok else answer

    def probe(self, count=12):
        """Tries new tasks at every node. Returns how many were served, and one refusal."""
        with ThreadPoolExecutor(count) as pool:
            failures = [why for why in pool.map(lambda i: self.step(i % 3), range(count)) if why]
        return count - len(failures), failures[0] if failures else ""

    def driver(self, mode, *flags, log="load", cpus=None):
        program = self.program("driver", "./bench/old-store/driver")
        return self.spawn([program, mode, "-port", self.port, "-nodes", 3, *flags], log, cpus, {"GOGC": "400"})

    def fleet(self, mode, *flags, log=None):
        program = self.program("fleet", Path(__file__).with_name("fleet.go"))
        return self.spawn([program, mode, *flags], log or mode, env=self.client_env)

    def latest(self, log, field):
        return (self.seconds(log) or [{}])[-1].get(field, 0)

    def total(self, prefix):
        """The sum over the nodes of the metrics whose names begin so."""
        return int(sum(value for n in range(3) for name, value in self.metrics(n).items() if name.startswith(prefix)))

    def seconds(self, log="load"):
        """The driver's line for each second."""
        return [json.loads(line) for line in self.log(log).split("\n")[:-1] if line.startswith("{")]


def main(run):
    """run() returns (whether the bug showed, the verdict)."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        showed, verdict = run()
    except Exception as error:
        traceback.print_exc()
        print("RIG BROKE:", error)
        sys.exit(2)
    print("BUG:" if showed else "RIGHT:", verdict)
    sys.exit(int(showed))
