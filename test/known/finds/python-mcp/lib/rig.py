"""What the scripts of this folder share: a cluster of three real nodes, the checkout's Python SDK, and verdicts.

BLACKBOX_PORTS=LOW-HIGH   the loopback ports to use
BLACKBOX_BUILT=DIR        take `intentledger` from DIR, and build nothing
TMPDIR                    where the data and the SDK's packages go"""

import contextlib
import fcntl
import hashlib
import json
import os
import queue
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import traceback
from pathlib import Path

CONTROL = "--control" in sys.argv
LIB = Path(__file__).resolve().parent
QUIET = {"OTEL_SDK_DISABLED": "true", "LANGSMITH_TRACING": "false", "PYTHONDONTWRITEBYTECODE": "1"}


class Broken(Exception):
    """The rig failed, so nothing was judged."""


def need(condition, why):
    if not condition:
        raise Broken(why)


def until(test, seconds, every=0.05):
    """The first true value of `test`, or its last false one."""
    end = time.monotonic() + seconds
    while not (value := test()) and time.monotonic() < end:
        time.sleep(every)
    return value


def main(scenario):
    """`scenario` returns what went wrong, or nothing."""

    def late(*_):
        raise Broken("the script ran out of time")

    signal.signal(signal.SIGALRM, late)
    signal.alarm(int(os.environ.get("RIG_SECONDS", 225)))
    try:
        wrong = scenario()
    except Exception as error:
        traceback.print_exc()
        verdict, code = f"RIG BROKE: {error!r}", 2
    else:
        verdict, code = (f"BUG: {wrong}", 1) if wrong else ("OK: the outcome is right", 0)
    print(verdict, flush=True)
    os._exit(code)


def with_sdk(*extras):
    """Starts the script again under a Python that imports the checkout's SDK."""
    if os.environ.get("RIG_HAS_SDK"):
        return
    try:
        wanted = tomllib.loads(Path("sdk/python/pyproject.toml").read_text())["project"]["dependencies"] + list(extras)
        venv = Path(
            tempfile.gettempdir(), "finds-venv-" + hashlib.sha256(repr((sys.version, wanted)).encode()).hexdigest()[:12]
        )
        with open(f"{venv}.lock", "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if not (venv / "ready").exists():
                subprocess.run([sys.executable, "-m", "venv", "--clear", venv], check=True)
                subprocess.run(
                    [venv / "bin/python", "-m", "pip", "-q", "--disable-pip-version-check", "install", *wanted],
                    check=True,
                )
                (venv / "ready").touch()
    except (OSError, subprocess.CalledProcessError) as error:
        print(f"RIG BROKE: {error!r}")
        sys.exit(2)
    env = {**os.environ, **QUIET, "RIG_HAS_SDK": "1", "PYTHONPATH": str(Path("sdk/python/src").resolve())}
    os.execve(venv / "bin/python", [str(venv / "bin/python"), *sys.argv], env)


_held = []


def ports(count):
    """The first of `count` free ports in a row. The one before them stays bound, which keeps other runs away."""
    low, high = map(int, os.environ.get("BLACKBOX_PORTS", "20000-22499").split("-"))
    blocks = range(low, high - 8, 10)
    need(count < 10, "too many ports")
    for base in random.sample(blocks, len(blocks)):
        holder = socket.socket()
        try:
            holder.bind(("127.0.0.1", base))
            for port in range(base + 1, base + 1 + count):
                with socket.socket() as probe:
                    probe.bind(("127.0.0.1", port))
        except OSError:
            holder.close()
            continue
        _held.append(holder)
        return base + 1
    raise Broken("no free ports")


class Cluster:
    def __enter__(self):
        self.folder, self.children, self.nodes, self.addrs = Path(tempfile.mkdtemp(prefix="finds-")), [], {}, []
        try:
            if built := os.environ.get("BLACKBOX_BUILT"):
                self.binary = Path(built, "intentledger").resolve()
            else:
                self.binary = self.folder / "intentledger"
                subprocess.run(["go", "build", "-o", self.binary, "./cmd/intentledger"], check=True)
            self.base = ports(6)
            self.addrs = [f"127.0.0.1:{self.base + 2 * i}" for i in range(3)]
            self.addr = ",".join(self.addrs)
            for name in ("INTENTLEDGER_KEY", "INTENTLEDGER_CA"):
                os.environ.pop(name, None)
            os.environ["INTENTLEDGER_ADDR"] = self.addr
            for i in range(3):
                self.start(i)
            done = self.cli("init")
            need(done.returncode == 0, f"init: {done.stderr}")
        except BaseException:
            self.__exit__()
            raise
        return self

    def start(self, i):
        with open(self.folder / f"n{i}.log", "ab") as log:
            self.nodes[i] = self.spawn(
                [
                    self.binary,
                    "node",
                    "--data",
                    self.folder / f"n{i}",
                    "--listen",
                    self.addrs[i],
                    "--name",
                    f"n{i}",
                    "--rack",
                    f"r{i}",
                    "--join",
                    self.addr,
                    "--memory",
                    "1GiB",
                ],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def kill(self, i):
        self.nodes[i].kill()
        self.nodes[i].wait()

    def spawn(self, argv, **how):
        """The process gets a group of its own, which ends with the cluster."""
        process = subprocess.Popen([str(part) for part in argv], start_new_session=True, **how)
        self.children.append(process)
        return process

    def cli(self, *args):
        return subprocess.run([self.binary, *args, "--addr", self.addrs[0]], capture_output=True, text=True, timeout=70)

    def listed(self):
        """The claims that wait, as `intentledger claims` has them."""
        done = self.cli("claims", "--json", "--limit", "1000")
        need(done.returncode == 0, f"claims: {done.stderr}")
        return json.loads(done.stdout).get("claims") or []

    def __exit__(self, *_):
        for child in self.children:
            with contextlib.suppress(OSError):
                os.killpg(child.pid, signal.SIGKILL)
            child.wait()
        for i in range(len(self.addrs)):  # Each node's witness.
            peer = hashlib.sha256(f"127.0.0.1:{self.base + 2 * i + 1}".encode()).hexdigest()[:32]
            Path(f"/dev/shm/intentledger-{os.geteuid()}-{peer}").unlink(missing_ok=True)
        shutil.rmtree(self.folder, ignore_errors=True)


class Relay:
    """Stands before a node's client port, and delays each direction by `delay` seconds. `cut` drops everything."""

    def __init__(self, target, delay=0.0):
        self.target, self.delay, self.cut = ("127.0.0.1", int(target.rsplit(":", 1)[1])), delay, False
        port = ports(1)
        self.addr, self.server = f"127.0.0.1:{port}", socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self):
        while True:
            near = self.server.accept()[0]
            try:
                far = socket.create_connection(self.target)
            except OSError:
                near.close()
                continue
            for source, sink in ((near, far), (far, near)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                line = queue.SimpleQueue()
                threading.Thread(target=self._read, args=(source, line), daemon=True).start()
                threading.Thread(target=self._write, args=(sink, line), daemon=True).start()

    def _read(self, source, line):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                line.put((time.monotonic() + self.delay, data))
        line.put((0, None))

    def _write(self, sink, line):
        with contextlib.suppress(OSError):
            while (item := line.get())[1] is not None:
                time.sleep(max(item[0] - time.monotonic(), 0))
                while self.cut:
                    time.sleep(0.01)
                sink.sendall(item[1])
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


class Host:
    """An agent's host: it starts the proxy, and speaks MCP to it on standard input and output."""

    def __init__(self, cluster, config, *flags, env=None, greet=True, addr=None):
        path = Path(tempfile.mkstemp(".json", dir=cluster.folder)[1])
        path.write_text(json.dumps(config))
        self.log = path.with_suffix(".log")
        with open(self.log, "wb") as log:
            self.process = cluster.spawn(
                [cluster.binary, "mcp", "--config", path, "--addr", addr or cluster.addr, *flags],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
                env={**os.environ, **(env or {})},
            )
        self.answers, self.others, self.ids, self.over = {}, [], iter(range(1, 1 << 60)), False
        self.writing = threading.Lock()
        threading.Thread(target=self._read, daemon=True).start()
        if greet:
            need(self.greet(30), f"the proxy did not start: {self.log.read_text()}")

    def greet(self, seconds, **capabilities):
        hello = {
            "protocolVersion": "2025-11-25",
            "capabilities": capabilities,
            "clientInfo": {"name": "host", "version": "1"},
        }
        answer = self.wait(self.send("initialize", hello), seconds)
        self.write({"jsonrpc": "2.0", "method": "notifications/initialized"})
        return answer

    def _read(self):
        for line in self.process.stdout:
            message = json.loads(line)
            if message.get("id") is not None and "method" not in message:
                self.answers[message["id"]] = message
            else:
                self.others.append(message)
        self.over = True

    def write(self, message):
        with self.writing, contextlib.suppress(OSError, ValueError):
            self.process.stdin.write((message if isinstance(message, str) else json.dumps(message)).encode() + b"\n")
            self.process.stdin.flush()

    def send(self, method, params):
        number = next(self.ids)
        self.write({"jsonrpc": "2.0", "id": number, "method": method, "params": params})
        return number

    def wait(self, number, seconds=40):
        """The answer, or None if none came."""
        until(lambda: number in self.answers or self.over, seconds, 0.005)
        return self.answers.get(number)

    def begin(self, tool, **arguments):
        return self.send("tools/call", {"name": tool, "arguments": arguments})

    def call(self, tool, **arguments):
        return self.wait(self.begin(tool, **arguments))


def text(answer):
    if answer is None:
        return "(no answer)"
    if "error" in answer:
        return f"(error) {answer['error']}"
    return "\n".join(part.get("text", "") for part in answer["result"].get("content", []))


def succeeded(answer):
    return answer is not None and "result" in answer and not answer["result"].get("isError")
