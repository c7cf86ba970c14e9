"""Three real nodes, workers as processes, and the verdict.

BLACKBOX_PORTS=LOW-HIGH   the loopback ports to use
BLACKBOX_BUILT=DIR        take `intentledger` from DIR
FINDS_CACHE=DIR           keep the builds of the SDKs there"""

import contextlib
import hashlib
import itertools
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
import urllib.error
import urllib.request
from pathlib import Path

from shop import Shop

LIB, ROOT = Path(__file__).resolve().parent, Path.cwd()
CONTROL = "--control" in sys.argv
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Broken(Exception):
    """The rig failed, so nothing was judged."""


def need(condition, why):
    if not condition:
        raise Broken(why)
    return condition


def until(test, seconds):
    end = time.monotonic() + seconds
    while not (value := test()) and time.monotonic() < end:
        time.sleep(0.01)
    return value


def build(folder, *argv):
    done = subprocess.run(argv, cwd=folder, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=240)
    need(done.returncode == 0, f"{argv} failed: {(done.stdout + done.stderr)[-2000:]}")


def fingerprint(*folders):
    files = sorted(path for folder in folders for path in Path(folder).rglob("*") if path.is_file())
    return hashlib.sha256(b"".join(path.read_bytes() for path in files)).hexdigest()[:16]


class Worker:
    """A process that prints one JSON object on each line."""

    def __init__(self, rig, argv, env=None):
        self.said, self.log = [], Path(tempfile.mkstemp(".log", dir=rig.folder)[1])
        with self.log.open("w") as log:
            self.process = rig.spawn(argv, env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log)
        self.reader = threading.Thread(target=self._read, daemon=True)
        self.reader.start()

    def _read(self):
        for line in self.process.stdout:
            with contextlib.suppress(ValueError):
                self.said.append(json.loads(line))

    def first(self, test, seconds=40):
        def match():
            return next((line for line in list(self.said) if test(line)), None)

        until(lambda: match() or not self.reader.is_alive(), seconds)
        return match()

    def hear(self, event, seconds=40):
        return self.first(lambda line: line.get("event") == event, seconds)

    def expect(self, event, seconds=40):
        heard = self.hear(event, seconds)
        return need(heard, f"no {event!r} from a worker: {self.said[-3:]} {self.log.read_text()[-1500:]}")

    def write(self, message):
        with contextlib.suppress(OSError, ValueError):
            self.process.stdin.write(json.dumps(message).encode() + b"\n")
            self.process.stdin.flush()

    def kill(self):
        self.process.kill()
        self.process.wait()


class Host(Worker):
    """An agent's host, with the MCP proxy as its server."""

    def __init__(self, rig, config, trip):
        path = Path(tempfile.mkstemp(".json", dir=rig.folder)[1])
        path.write_text(json.dumps(config))
        super().__init__(
            rig,
            [rig.binary, "mcp", "--config", path, "--addr", rig.addr],
            {"TRIP_ID": trip, "HOTELS_URL": f"{rig.shop.url}/mcp"},
        )
        self.ids = itertools.count(1)
        hello = {"protocolVersion": "2025-11-25", "capabilities": {}, "clientInfo": {"name": "host", "version": "1"}}
        greeted = self.answer(self.ask("initialize", hello))
        need(greeted, f"the proxy did not start: {self.log.read_text()}")
        self.write({"jsonrpc": "2.0", "method": "notifications/initialized"})

    def ask(self, method, params):
        self.write({"jsonrpc": "2.0", "id": (number := next(self.ids)), "method": method, "params": params})
        return number

    def answer(self, number, seconds=60):
        return self.first(lambda line: line.get("id") == number and "method" not in line, seconds)

    def start(self, tool, **arguments):
        return self.ask("tools/call", {"name": tool, "arguments": arguments})

    def result(self, number):
        """Whether the call succeeded, and its text."""
        result = (self.answer(number) or {}).get("result")
        if result is None:
            return False, "(no result)"
        return not result.get("isError"), "\n".join(part.get("text", "") for part in result["content"])

    def call(self, tool, **arguments):
        ok, text = self.result(self.start(tool, **arguments))
        print(f"  {tool} {json.dumps(arguments)} -> {text!r}")
        return ok, text

    def must(self, tool, **arguments):
        ok, text = self.call(tool, **arguments)
        need(ok, f"{tool} failed: {text}")
        with contextlib.suppress(ValueError):
            return json.loads(text.splitlines()[0])


class Rig(contextlib.ExitStack):
    def open(self):
        need((ROOT / "cmd/intentledger").is_dir(), "run this from the root of a checkout")
        self.folder = Path(
            self.enter_context(tempfile.TemporaryDirectory(prefix="connectors-", ignore_cleanup_errors=True))
        )
        self.cache = Path(os.environ.get("FINDS_CACHE", self.folder))
        self.binary = Path(os.environ.get("BLACKBOX_BUILT", self.folder), "intentledger").resolve()
        if "BLACKBOX_BUILT" not in os.environ:
            build(ROOT, "go", "build", "-buildvcs=false", "-o", self.binary, "./cmd/intentledger")
        self.base = self._ports(8)
        self.addrs = [f"127.0.0.1:{self.base + 2 * n}" for n in range(3)]
        self.addr = ",".join(self.addrs)
        self.shop = Shop(self.base + 6)
        self.env = {name: value for name, value in os.environ.items() if not name.startswith("INTENTLEDGER_")}
        self.env |= {
            "INTENTLEDGER_ADDR": self.addr,
            "SHOP": self.shop.url,
            "NO_PROXY": "127.0.0.1",
            "no_proxy": "127.0.0.1",
        }
        for n in range(3):
            peer = hashlib.sha256(f"127.0.0.1:{self.base + 2 * n + 1}".encode()).hexdigest()[:32]
            self.callback(
                Path(f"/dev/shm/intentledger-{os.geteuid()}-{peer}").unlink, missing_ok=True
            )  # The node's witness.
        self.nodes = [self.node(n) for n in range(3)]
        self.cli("init")

    def _ports(self, count):
        low, high = map(int, os.environ.get("BLACKBOX_PORTS", "21000-21999").split("-"))
        starts = list(range(low, high - count, count + 2))
        random.shuffle(starts)
        for start in starts:
            with contextlib.suppress(OSError):
                self.enter_context(socket.socket()).bind(("127.0.0.1", start))  # It keeps other runs away.
                for port in range(start + 1, start + 1 + count):
                    with socket.socket() as probe:
                        probe.bind(("127.0.0.1", port))
                return start + 1
        raise Broken("no free ports")

    def spawn(self, argv, env=None, **streams):
        process = subprocess.Popen([str(word) for word in argv], env=self.env | (env or {}), cwd=self.folder, **streams)
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def node(self, n):
        with (self.folder / f"n{n}.log").open("a") as log:
            argv = [
                self.binary,
                "node",
                "--data",
                self.folder / f"n{n}",
                "--listen",
                self.addrs[n],
                "--name",
                f"n{n}",
                "--rack",
                f"r{n}",
                "--join",
                self.addr,
                "--memory",
                "1GiB",
            ]
            return self.spawn(argv, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def cli(self, *args):
        done = subprocess.run(
            [self.binary, *args, "--addr", self.addrs[0]], env=self.env, capture_output=True, text=True, timeout=90
        )
        need(done.returncode == 0, f"{args}: {done.stderr}")
        return done.stdout

    def api(self, method, **request):
        call = urllib.request.Request(
            f"http://{self.addrs[0]}/intentledger.v1.Ledger/{method}",
            json.dumps(request).encode(),
            {"Content-Type": "application/json"},
        )
        try:
            return json.load(DIRECT.open(call, timeout=30))
        except urllib.error.HTTPError as error:
            raise Broken(f"{method}: {error.read()}") from None

    def listed(self, task=None):
        """The claims that wait for a person or a check."""
        claims = json.loads(self.cli("claims", "--json", "--limit", "1000")).get("claims") or []
        return [claim for claim in claims if task is None or f'"{task}"' in json.dumps(claim)]

    def ts(self, name, *args):
        app = self.folder / "ts"
        if not app.exists():
            sdk = self.cache / f"ts-sdk-{fingerprint(ROOT / 'sdk/typescript/src')}"
            if not (sdk / "dist/index.js").exists():
                shutil.copytree(
                    ROOT / "sdk/typescript",
                    sdk,
                    ignore=shutil.ignore_patterns("node_modules", "dist", "build"),
                    dirs_exist_ok=True,
                )
                build(sdk, "npm", "ci", "--include=dev", "--no-audit", "--no-fund", "--loglevel=error")
            shutil.copytree(LIB / "ts", app)
            (app / "node_modules").mkdir()
            for package, source in {
                "intentledger": sdk,
                "ai": sdk / "node_modules/ai",
                "zod": sdk / "node_modules/zod",
            }.items():
                (app / "node_modules" / package).symlink_to(source)
        return Worker(self, ["node", app / f"{name}.mjs", *args])

    def go(self, name, *args):
        if not hasattr(self, "program"):
            self.program = self.cache / f"go-{fingerprint(LIB / 'go', ROOT / 'client', ROOT / 'api')}"
        if not self.program.exists():
            app = shutil.copytree(LIB / "go", self.folder / "go")
            shutil.copy(ROOT / "go.sum", app)
            build(app, "go", "mod", "init", "workers")
            build(app, "go", "mod", "edit", "-require", "intentledger@v0.0.0", "-replace", f"intentledger={ROOT}")
            build(app, "go", "build", "-mod=mod", "-buildvcs=false", "-o", self.program, ".")
        return Worker(self, [self.program, name, *args])


def main(scenario):
    """The scenario returns what went wrong, or nothing."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with Rig() as rig:
            rig.open()
            wrong = scenario(rig)
    except Exception as error:
        traceback.print_exc()
        print(f"RIG BROKE: {error}")
        sys.exit(2)
    print(f"BUG: {wrong}" if wrong else "RIGHT: the outcome is as promised")
    sys.exit(1 if wrong else 0)
