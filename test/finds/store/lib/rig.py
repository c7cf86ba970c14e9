"""Starts real nodes on loopback, and speaks the JSON API to them."""

import base64
import contextlib
import hashlib
import http.client
import json
import os
import random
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
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

now = time.monotonic
CONTROL = "--control" in sys.argv
PASSING = ("no_answer", "unavailable", "resource_exhausted", "deadline_exceeded", "canceled")


class RigBroke(Exception):
    pass


class Refused(Exception):
    def __init__(self, code, message):
        super().__init__(f"{code}: {message}")
        self.code, self.passing = code, code in PASSING
        self.why = message.partition(":")[0] if code == "failed_precondition" else code


def b64(data):
    return base64.b64encode(data).decode()


def new_id():
    return uuid.uuid4().hex[:16]


def within(seconds, probe, pause=0.1):
    """The probe's first true result, or its last one."""
    end = now() + seconds
    while not (result := probe()) and now() < end:
        time.sleep(pause)
    return result


def need(holds, what):
    if not holds:
        raise RigBroke(what)
    return holds


def each(run, items, threads=16):
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(run, items))


class Api:
    def __init__(self, addrs):
        self.addrs, self.local, self.shunned = addrs, threading.local(), {}

    def once(self, method, body, at=None, timeout=5):
        at = at or random.choice([a for a in self.addrs if self.shunned.get(a, 0) < now()] or self.addrs)
        pool = vars(self.local)
        conn = pool.pop(at, None) or http.client.HTTPConnection(at, timeout=timeout)
        path = "/intentledger.v1." + (method if "/" in method else "Ledger/" + method)
        try:
            if conn.sock:
                conn.sock.settimeout(timeout)
            conn.request("POST", path, json.dumps(body).encode(), {"Content-Type": "application/json"})
            response = conn.getresponse()
            answer = json.loads(response.read())
        except (OSError, ValueError, http.client.HTTPException) as error:
            conn.close()
            self.shunned[at] = now() + 1
            raise Refused("no_answer", f"{at}: {error!r}") from None
        pool[at] = conn
        if response.status != 200:
            raise Refused(answer.get("code"), answer.get("message", ""))
        return answer

    def call(self, method, body, patience=30, **how):
        """Repeats the same request until its answer is definite."""
        end = now() + patience
        while True:
            try:
                return self.once(method, body, **how)
            except Refused as refusal:
                if not refusal.passing or now() > end:
                    raise
                time.sleep(0.1)

    def book(self, task, step="s", subject=None, request=b"", receipt=b"ok", patience=30, **claim):
        """Runs a step with one effect, and returns the committed claim."""

        def call(method, **body):
            return self.call(method, body, patience)

        attempt = call("Begin", task=task, step=step, attempt_id=new_id(), lease_ms=3_600_000)["attempt"]
        claim = {"intent": {"kind": "lodging", "subject": subject or step}, "provider": "inn"} | claim
        grant = call("Claim", attempt=attempt, claim_id=new_id(), request=b64(request), **claim)
        need(grant.get("granted"), f"{task} {step}: a free slot was not granted")
        return call("Commit", attempt=attempt, token=grant["claim"]["token"], receipt=b64(receipt), finish=True)[
            "claim"
        ]

    def effects(self, task, patience=30, **how):
        """The task's committed claims, or None for a tombstone."""
        found = []
        while True:
            try:
                page = self.call(
                    "ListEffects", {"task": task, "after_seq": found[-1]["seq"] if found else 0}, patience, **how
                )
            except Refused as refusal:
                if refusal.why == "CLOSED":
                    return None
                raise
            found += page.get("effects", [])
            if not page.get("more"):
                return [effect["claim"] for effect in found]


def witness_of(peer_addr):
    return Path(f"/dev/shm/intentledger-{os.geteuid()}-{hashlib.sha256(peer_addr.encode()).hexdigest()[:32]}")


class Node:
    def __init__(self, cluster, number, flags):
        self.cluster, self.name, self.process = cluster, f"n{number}", None
        self.port = cluster.base + 2 + 2 * number
        self.addr, self.data = f"127.0.0.1:{self.port}", cluster.folder / self.name
        self.log, self.flags = (
            cluster.folder / f"{self.name}.log",
            ["--rack", f"r{number}", "--site", self.name, *flags],
        )
        self.binary, self.wrapper, self.env = cluster.binary, [], {}
        self.witness = witness_of(f"127.0.0.1:{self.port + 1}")

    def be_reached_at(self, peer_addr):
        self.flags += ["--advertise-peer", peer_addr]
        self.witness = witness_of(peer_addr)

    def start(self):
        join = ",".join(node.addr for node in self.cluster.nodes)
        argv = [self.binary, "node", "--data", self.data, "--listen", self.addr, "--name", self.name, "--join", join]
        with self.log.open("ab") as log:
            self.process = subprocess.Popen(
                [*self.wrapper, *argv, *self.flags],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=os.environ | self.env,
            )

    def alive(self):
        return self.process is not None and self.process.poll() is None

    def stop(self, by=signal.SIGTERM):
        if self.alive():
            self.process.send_signal(by)
            self.process.wait(60)

    def kill(self):
        self.stop(signal.SIGKILL)

    def get(self, path):
        conn = http.client.HTTPConnection(self.addr, timeout=3)
        try:
            conn.request("GET", path)
            response = conn.getresponse()
            return response.status, response.read().decode()
        except (OSError, http.client.HTTPException):
            return 0, ""
        finally:
            conn.close()

    def metric(self, name):
        lines = self.get("/metrics")[1].splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith("intentledger_" + name))

    def histories(self):
        return sorted((self.data / "state").glob("history-*.blob"))

    def files_with(self, marker):
        found = []
        for path in self.data.rglob("*"):
            with contextlib.suppress(OSError):
                if marker in path.read_bytes():
                    found.append(str(path.relative_to(self.data)))
        return found

    def complaints(self):
        return [
            line
            for line in self.log.read_text(errors="replace").splitlines()
            if "level=INFO" not in line and line.strip()
        ]


class Cluster:
    """Each node is a site of its own, so that `lead` can make it answer for every partition."""

    def __init__(self, nodes=3, flags=()):
        self.folder = Path(tempfile.mkdtemp(prefix="store-"))
        if built := os.environ.get("BLACKBOX_BUILT"):
            self.binary = Path(built, "intentledger")
        else:
            self.binary = self.folder / "intentledger"
            subprocess.run(["go", "build", "-o", self.binary, "./cmd/intentledger"], check=True)
        low, high = map(int, os.environ.get("BLACKBOX_PORTS", "14000-14999").split("-"))
        bases = list(range(low, high - 23, 25))
        for self.base in random.sample(bases, len(bases)):
            self.held = socket.socket()
            with contextlib.suppress(OSError), contextlib.ExitStack() as probes:
                self.held.bind(("127.0.0.1", self.base))
                for port in range(self.base + 1, self.base + 25):
                    probe = probes.enter_context(socket.socket())
                    probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                    probe.bind(("127.0.0.1", port))
                break
        else:
            raise RigBroke("no free ports")
        self.nodes = [Node(self, number, flags) for number in range(nodes)]
        self.api = Api([node.addr for node in self.nodes])

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for node in self.nodes:
            node.kill()
            node.witness.unlink(missing_ok=True)
        self.held.close()
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.folder, ignore_errors=True)

    def cli(self, *args, seconds=60, addr=True):
        where = ["--addr", ",".join(node.addr for node in self.nodes if node.alive())] * addr
        try:
            done = subprocess.run(
                [self.binary, *map(str, args), *where], capture_output=True, text=True, timeout=seconds
            )
        except subprocess.TimeoutExpired:
            return None, f"no end within {seconds} s"
        return done.returncode, (done.stdout + done.stderr).strip()

    def must(self, *args, **how):
        code, text = self.cli(*args, **how)
        need(code == 0, f"{args[0]}: {text}")
        return text

    def status(self, at=None):
        with contextlib.suppress(Refused):
            return self.api.once("Admin/Status", {}, at=at and at.addr, timeout=4)
        return {}

    def meet(self):
        for node in self.nodes:
            node.start()

        def met():
            return all(len(self.status(node).get("nodes", [])) == len(self.nodes) for node in self.nodes)

        need(within(40, met), "the nodes did not meet")

    def create(self, partitions=1, replicas=3):
        self.meet()
        self.must("init", "--partitions", partitions, "--replicas", replicas, "--timeout", "55s")
        need(within(40, self.whole), "the new cluster is not whole")
        self.api.call("SetProvider", {"name": "inn"})
        time.sleep(1)
        return self.api

    def whole(self):
        return all(node.get("/readyz?whole")[0] == 200 for node in self.nodes)

    def leaders(self):
        status = self.status()
        names = {node["member"].get("id"): node["member"]["name"] for node in status.get("nodes", [])}
        return [names.get(partition.get("leader")) for partition in status.get("partitions", [])]

    def lead(self, node, seconds=40):
        self.must("lead", node.name)
        return within(seconds, lambda: set(self.leaders()) == {node.name})


def main(run):
    """run() returns whether the bug showed, and a line that says what happened."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("told to stop"))
    try:
        showed, line = run()
        code, line = int(bool(showed)), ("BUG: " if showed else "right: ") + line
    except BaseException as error:
        traceback.print_exc()
        code, line = 2, f"RIG BROKE: {error!r}"
    sys.stderr.flush()
    print(line, flush=True)
    os._exit(code)
