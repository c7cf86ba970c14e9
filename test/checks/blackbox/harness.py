"""Builds and runs the product in the current directory, and talks to it as an outside client."""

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
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

now = time.monotonic
PATIENCE = 15  # Seconds for anything that the spec promises without a deadline.
PORTS = range(30000, 32000)
if ports := os.environ.get("BLACKBOX_PORTS"):
    PORTS = range(int(ports.split("-")[0]), int(ports.split("-")[1]) + 1)


class Broken(Exception):
    """The product did not do what the spec says."""


def check(holds, message):
    if not holds:
        raise Broken(message)


def eventually(probe, what, seconds=PATIENCE):
    deadline = now() + seconds
    while not (result := probe()):
        check(now() < deadline, f"waited {seconds} s for {what}")
        time.sleep(0.05)
    return result


def together(run, items, threads=None):
    pool = ThreadPoolExecutor(threads or len(items))
    futures = [pool.submit(run, item) for item in items]
    pool.shutdown()  # Not `with`, which would go on waiting after SIGTERM.
    return [future.result() for future in futures]


def new_id():
    return uuid.uuid4().hex[:16]


# protojson. Python sees snake_case names, ints, bytes, and enums without their prefix.

INT64 = {
    "epoch",
    "from",
    "to",
    "fence",
    "amount",
    "commit_seq",
    "commit_epoch",
    "claimed_at_ms",
    "rank",
    "reserved",
    "spent",
    "settings_version",
    "after_seq",
    "seq",
}
NUMBERS = INT64 | {"limit"}
BYTES = {"request", "receipt", "result", "value"}
LISTS = {
    "decisions",
    "inherited",
    "attempts",
    "fenced",
    "unreached",
    "budgets",
    "open",
    "effects",
    "chores",
    "findings",
    "claims",
}
ENUMS = {"state": "CLAIM_STATE_", "gate": "GATE_", "resolution": "RESOLUTION_", "outcome": "OUTCOME_"}


class Msg(dict):
    """A message whose omitted fields read as their defaults."""

    def __getattr__(self, name):
        return self.get(name, 0 if name in NUMBERS else b"" if name in BYTES else [] if name in LISTS else None)

    __setattr__ = dict.__setitem__


def unbase64(text):
    return base64.b64decode(text + "=" * (-len(text) % 4))


def encode(value, name=None):
    if name == "budgets" and isinstance(value, dict):
        return {budget: str(limit) for budget, limit in value.items()}
    if isinstance(value, dict):
        return {re.sub("_(.)", lambda m: m[1].upper(), k): encode(v, k) for k, v in value.items() if v is not None}
    if isinstance(value, list):
        return [encode(item) for item in value]
    if isinstance(value, bytes):
        return base64.b64encode(value).decode()
    return ENUMS[name] + value if name in ENUMS else str(value) if name in INT64 else value


def decode(value, name=None):
    if name == "budgets" and isinstance(value, dict):
        return {budget: int(limit) for budget, limit in value.items()}
    if isinstance(value, dict):
        fields = ((re.sub("[A-Z]", lambda m: "_" + m[0].lower(), k), v) for k, v in value.items())
        return Msg((k, decode(v, k)) for k, v in fields if v is not None)
    if isinstance(value, list):
        return [decode(item) for item in value]
    if name in ENUMS:
        return value.removeprefix(ENUMS[name])
    return int(value) if name in NUMBERS else unbase64(value) if name in BYTES else value


class Refused(Exception):
    """An error answer, or none. `why` is the reason of a failed_precondition, otherwise the code."""

    def __init__(self, code, message, details=()):
        super().__init__(f"{code}: {message}")
        self.message = message
        self.why = message.partition(":")[0] if code == "failed_precondition" else code
        self.transient = code in ("no_answer", "unavailable", "resource_exhausted", "deadline_exceeded", "canceled")
        self.detail = b"".join(unbase64(d["value"]) for d in details if d["type"].endswith(".Refusal"))

    def names(self, claim):
        return claim.token.encode() in self.detail


class Client:
    """Connect's JSON over HTTP/1.1. Safe to share between threads."""

    def __init__(self, addrs, timeout=10):
        self.addrs, self.timeout = list(addrs), timeout
        self.local, self.shunned = threading.local(), {}

    def post(self, addr, method, body, timeout):
        pool = vars(self.local)
        conn = pool.pop(addr, None) or http.client.HTTPConnection(addr, timeout=timeout)
        try:
            if conn.sock:
                conn.sock.settimeout(timeout)
            conn.request(
                "POST",
                f"/intentledger.v1.Ledger/{method}",
                body,
                {"Content-Type": "application/json", "Connect-Protocol-Version": "1"},
            )
            response = conn.getresponse()
            text = response.read()
        except (OSError, http.client.HTTPException) as error:
            conn.close()
            self.shunned[addr] = now() + 1
            raise Refused("no_answer", f"{method} at {addr}: {error!r}") from None
        pool[addr] = conn
        try:
            answer = json.loads(text)
        except ValueError:
            if response.status in (429, 502, 503, 504):  # Connect reads these as unavailable.
                raise Refused("unavailable", f"HTTP {response.status}") from None
            raise Broken(f"{method}: HTTP {response.status} and not JSON: {text[:80]!r}") from None
        if response.status != 200:
            raise Refused(answer.get("code"), answer.get("message", ""), answer.get("details", ()))
        return decode(answer)

    def once(self, method, at=None, timeout=None, **fields):
        """Sends one request to the node `at`, or to a random one."""
        at = at or random.choice([a for a in self.addrs if self.shunned.get(a, 0) < now()] or self.addrs)
        timeout = (timeout or self.timeout) + (fields.get("wait_ms") or 0) / 1000
        return self.post(at, method, json.dumps(encode(fields)).encode(), timeout)

    def call(self, method, **fields):
        """Repeats the very same request, as rule 2 allows, until the answer is definite."""
        deadline = now() + PATIENCE
        while True:
            try:
                return self.once(method, **fields)
            except Refused as refusal:
                if not refusal.transient or now() > deadline:
                    raise
                time.sleep(0.05)

    def set_provider(self, **settings):
        self.call("SetProvider", **settings)
        # The spec does not say how soon every node's cache must know of it.
        for addr in self.addrs:
            eventually(lambda: self.knows(addr, settings["name"]), f"{addr} to know a new provider")
        return settings["name"]

    def knows(self, addr, provider):
        try:
            return self.call("PollChores", at=addr, provider=provider) is not None
        except Refused as refusal:
            if refusal.why != "not_found":
                raise

    def effects(self, task, at=None):
        found = []
        while True:
            page = self.call("ListEffects", at=at, task=task, after_seq=found[-1].seq if found else 0)
            found += page.effects
            if not (page.more and page.effects):
                return found


def free_ports(count=50):
    """The first of `count` free loopback ports in a row."""
    for base in random.sample(PORTS[::count], len(PORTS) // count):
        with contextlib.suppress(OSError), contextlib.ExitStack() as held:
            for port in range(base, base + count):
                held.enter_context(socket.socket()).bind(("127.0.0.1", port))
            return base
    raise Broken(f"no free ports in {PORTS}")


@contextlib.contextmanager
def product():
    """Yields the path of a fresh build of ./cmd/intentledger."""
    check(any(Path("cmd/intentledger").glob("*.go")), "no product to test")
    with tempfile.TemporaryDirectory(prefix="blackbox-", ignore_cleanup_errors=True) as folder:
        binary = Path(folder, "intentledger")
        build = subprocess.run(["go", "build", "-p", "2", "-o", binary, "./cmd/intentledger"])
        check(build.returncode == 0, "the product does not build")
        yield binary


class Cluster:
    """`intentledger dev` with three nodes. A node is its entry in cluster.json."""

    def __init__(self, binary):
        self.binary, self.nodes, self.children = binary, [], []
        self.folder = Path(tempfile.mkdtemp(dir=binary.parent)).resolve()
        self.log, self.lock, self.closed = (self.folder / "log").open("ab"), threading.Lock(), False

    def __enter__(self):
        try:
            manifest = self.folder / "dev" / "cluster.json"
            manifest.parent.mkdir()
            dev = self.spawn(
                [
                    self.binary,
                    "dev",
                    "--dir",
                    manifest.parent,
                    "--nodes",
                    "3",
                    "--racks",
                    "3",
                    "--base-port",
                    str(free_ports()),
                ]
            )

            def ready():
                check(dev.poll() is None, f"dev exited with {dev.returncode}")
                with contextlib.suppress(FileNotFoundError, ValueError):
                    return [Msg(node) for node in json.loads(manifest.read_text())["nodes"]]

            self.nodes = eventually(ready, "cluster.json", 30)
            self.addrs = [node.addr for node in self.nodes]
            check(len(self.nodes) == 3, f"dev started {len(self.nodes)} nodes")
            for node in self.nodes:
                host, _, port = node.addr.rpartition(":")
                check(host == "127.0.0.1" and int(port) in PORTS, f"{node.name} is at {node.addr}")
                check(self.folder in Path(node.data).resolve().parents, f"{node.name}'s data is outside DIR")
                check(self.running(node), f"{node.name}'s pid is not a process of this build")
            return self
        except BaseException as error:
            self.__exit__(type(error))
            raise

    def __exit__(self, failure, *_):
        with self.lock:
            self.closed = True
        try:
            for node in self.nodes:
                self.resume(node)
            for child in self.children:
                child.terminate()  # Lets nodes remove what they keep outside DIR.
            deadline = now() + 2
            while now() < deadline and any(child.poll() is None for child in self.children):
                time.sleep(0.05)
        finally:
            for child in self.children:
                if child.poll() is None:
                    os.killpg(child.pid, signal.SIGKILL)  # The group that spawn() made for it.
                    child.wait()
            for node in self.nodes:
                self.signal(node, signal.SIGKILL)
        self.log.close()
        if failure:
            print(*(self.folder / "log").read_text(errors="replace").splitlines()[-20:], sep="\n", flush=True)
        shutil.rmtree(self.folder, ignore_errors=True)

    def spawn(self, argv):
        with self.lock:
            check(not self.closed, "the cluster is closed")
            self.children.append(
                subprocess.Popen(
                    argv, stdin=subprocess.DEVNULL, stdout=self.log, stderr=self.log, start_new_session=True
                )
            )
            return self.children[-1]

    def running(self, node):
        """Whether the pid is alive and still ours: its command line names our private folder."""
        try:
            return self.binary.parent.name.encode() in Path(f"/proc/{node.pid}/cmdline").read_bytes()
        except OSError:
            return False

    def signal(self, node, number):
        if self.running(node):
            with contextlib.suppress(ProcessLookupError):
                os.kill(node.pid, number)

    def kill(self, node):
        check(self.running(node), f"{node.name} had died by itself")
        self.signal(node, signal.SIGKILL)
        eventually(lambda: not self.running(node), f"{node.name} to die")
        time.sleep(0.2)  # Its last thread may still hold ports and file locks.

    def pause(self, node):
        check(self.running(node), f"{node.name} had died by itself")
        self.signal(node, signal.SIGSTOP)
        time.sleep(0.1)  # The signal takes a moment to reach every thread.

    def resume(self, node):
        self.signal(node, signal.SIGCONT)

    def restart(self, node):
        node.pid = self.spawn(node.argv).pid

    def wipe(self, node):
        shutil.rmtree(node.data)
        os.mkdir(node.data)

    def snapshot(self, node):
        """Copies a running node's data folder at one instant, as a disk snapshot would."""
        self.pause(node)
        try:
            return shutil.copytree(
                node.data,
                self.folder / f"snapshot-{new_id()}",
                symlinks=True,
                ignore=lambda folder, names: [n for n in names if Path(folder, n).is_socket()],
            )
        finally:
            self.resume(node)

    def roll_back(self, node, snapshot):
        shutil.rmtree(node.data)
        shutil.copytree(snapshot, node.data, symlinks=True)

    def status_ok(self, node, seconds=5):
        with contextlib.suppress(subprocess.TimeoutExpired):
            argv = [self.binary, "status", "--addr", node.addr]
            return subprocess.run(argv, capture_output=True, timeout=seconds).returncode == 0


@contextlib.contextmanager
def target(addr):
    """Yields (addresses, cluster): those in `addr` and None, or else a fresh cluster of the product."""
    if addr:
        yield addr.split(","), None
    else:
        with product() as binary, Cluster(binary) as cluster:
            yield cluster.addrs, cluster


def describe(error):
    return " ".join((str(error) if isinstance(error, (Broken, Refused)) else repr(error)).split())


def tally(results):
    """(all hold, summary line) from {scenario: None or what went wrong}."""
    failures = [f"{name}: {problem}" for name, problem in results.items() if problem]
    for failure in failures:
        print("FAIL", failure)
    line = f"{len(results) - len(failures)} of {len(results)} scenarios hold"
    return bool(results) and not failures, line + (f"; first failure: {failures[0]}" if failures else "")


def main(run):
    """Runs `run() -> (all hold, summary line)`, cleans up even when told to stop, and prints the line last."""

    def stop(*_):
        signal.signal(signal.SIGTERM, lambda *_: None)  # timeout(1) sends a second, which would cut the cleanup short.
        raise KeyboardInterrupt("told to stop")

    signal.signal(signal.SIGTERM, stop)
    try:
        holds, line = run()
    except (Exception, KeyboardInterrupt) as error:
        holds, line = False, describe(error)
    sys.stderr.flush()
    print(line, flush=True)
    os._exit(0 if holds else 1)  # Without waiting for threads that are stuck on a dead node.


def smoke():
    with target(None) as (_, cluster):
        check(all(cluster.status_ok(node) for node in cluster.nodes), "status fails on a fresh cluster")
    return True, "the product builds, and dev starts 3 nodes that can serve"


if __name__ == "__main__":
    main(smoke)
