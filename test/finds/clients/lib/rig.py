"""Three real nodes, a shop, workers as processes, and the verdict. The README names the variables that it reads."""

import contextlib
import fcntl
import hashlib
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
import traceback

import lab
from harness import check

from . import CACHE, LIB, ROOT
from .shop import Shop

CONTROL = "--control" in sys.argv
SDKS = "python", "ts", "go"
FLAGS, CLUSTERS = ["--memory", "1GiB"], contextlib.ExitStack()


def until(test, seconds):
    end = time.monotonic() + seconds
    while not (value := test()) and time.monotonic() < end:
        time.sleep(0.01)
    return value


def _build(folder, *argv):
    done = subprocess.run(argv, cwd=folder, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=300)
    check(done.returncode == 0, f"{argv} failed: {(done.stdout + done.stderr)[-2000:]}")


def _fingerprint(*folders):
    files = sorted(path for folder in folders for path in folder.rglob("*") if path.is_file())
    return hashlib.sha256(b"".join(path.read_bytes() for path in files)).hexdigest()[:16]


class Worker:
    """A process that reads and prints one JSON object on each line. An answer has its question's id."""

    def __init__(self, rig, argv, env=None):
        self.answers, self.ids = {}, itertools.count(1)
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": rig.stderr}
        self.process = subprocess.Popen(argv, env=os.environ | (env or {}), cwd=rig.cluster.folder, **pipes)
        rig.cluster.children.append(self.process)
        self.reader = threading.Thread(target=self._read, daemon=True)
        self.reader.start()

    def _read(self):
        for line in self.process.stdout:
            with contextlib.suppress(ValueError):
                message = json.loads(line)
                if "method" not in message:
                    self.answers[message.get("id")] = message

    def write(self, message):
        with contextlib.suppress(OSError, ValueError):
            self.process.stdin.write(json.dumps(message).encode() + b"\n")
            self.process.stdin.flush()

    def ask(self, message):
        self.write(message | {"id": (number := next(self.ids))})
        return number

    def answer(self, number, seconds=60):
        until(lambda: number in self.answers or not self.reader.is_alive(), seconds)
        return self.answers.pop(number, None)

    def expect(self, number):
        check(answer := self.answer(number), f"a worker gave no answer {number!r}")
        print(f"  {json.dumps(answer)[:400]}")
        return answer

    def start(self, task, step, *calls, **options):
        return self.ask({"task": task, "step": step, "calls": calls, **options})

    def run(self, *job, **options):
        """Makes one attempt at a step. worker.py describes a job."""
        return self.expect(self.start(*job, **options))

    def must(self, *job, **options):
        check((answer := self.run(*job, **options))["ok"], f"a step failed: {answer}")
        return answer["result"]

    def stop(self):
        """An observer first records its calls."""
        self.process.stdin.close()
        self.process.wait(20)


class Host(Worker):
    """An agent's host, with the MCP proxy as its server."""

    def __init__(self, rig, config, trip, *flags):
        path = rig.cluster.folder / f"mcp-{os.urandom(4).hex()}.json"
        path.write_text(json.dumps(config))
        argv = [rig.cluster.binary, "mcp", "--config", path, "--addr", rig.addr, *flags]
        super().__init__(rig, argv, {"TRIP_ID": trip, "HOTELS_URL": f"{rig.shop.url}/mcp"})
        hello = {"protocolVersion": "2025-11-25", "capabilities": {}, "clientInfo": {"name": "host", "version": "1"}}
        check(self.answer(self.rpc("initialize", hello)), "the proxy did not start")
        self.write({"jsonrpc": "2.0", "method": "notifications/initialized"})

    def rpc(self, method, params):
        return self.ask({"jsonrpc": "2.0", "method": method, "params": params})

    def call(self, tool, **arguments):
        """Whether the call succeeded, and its text."""
        result = self.answer(self.rpc("tools/call", {"name": tool, "arguments": arguments}))["result"]
        text = "\n".join(part.get("text", "") for part in result["content"])
        print(f"  {tool} {json.dumps(arguments)} -> {text!r}")
        return not result.get("isError"), text


class Rig:
    def __init__(self, cluster):
        self.cluster, self.api, self.stderr = cluster, cluster.found(), None
        self.addr, self.spare_port = ",".join(cluster.addrs), cluster.base + 46
        self.shop = Shop(cluster.base + 49)
        os.environ.update(INTENTLEDGER_ADDR=self.addr, SHOP=self.shop.url)
        if cluster.certs:
            os.environ.update(INTENTLEDGER_CA=str(cluster.certs / "ca.crt"), INTENTLEDGER_KEY=cluster.key)

    def switch(self):
        """Makes a planned switch to three new nodes, and returns the first cluster."""
        first, standby = self.cluster, CLUSTERS.enter_context(lab.Lab(self.cluster.binary, flags=FLAGS, links=True))
        standby.start()
        standby.meet()
        for command in "init", "switch":
            code, output = first.cli("standby", command, "--from", self.addr, "--addr", standby.addrs[0], seconds=90)
            check(code == 0, f"standby {command}: {output}")
        self.cluster, self.api, self.addr = standby, standby.api(), ",".join(standby.addrs)
        os.environ["INTENTLEDGER_ADDR"] = self.addr
        return first

    def listed(self, task):
        """The task's claims that wait for a person or a check."""
        return self.api.call("Ledger/GetTask", task=task).open or []

    def worker(self, sdk, observing=False):
        flags = ["observe"] if observing else []
        if sdk == "ts":
            return self.ts("worker", *flags)
        return Worker(self, [self._go(), *flags] if sdk == "go" else [sys.executable, LIB / "worker.py", *flags])

    def ts(self, name, *args):
        app = self.cluster.folder / "ts"
        if not app.exists():
            sdk = CACHE / f"ts-sdk-{_fingerprint(ROOT / 'sdk/typescript/src')}"
            with open(f"{sdk}.lock", "w") as lock:  # Scripts that run together share the build.
                fcntl.flock(lock, fcntl.LOCK_EX)
                if not (sdk / "dist/index.js").exists():
                    built = shutil.ignore_patterns("node_modules", "dist", "build")
                    shutil.copytree(ROOT / "sdk/typescript", sdk, ignore=built, dirs_exist_ok=True)
                    _build(sdk, "npm", "ci", "--include=dev", "--no-audit", "--no-fund", "--loglevel=error")
            shutil.copytree(LIB / "ts", app)
            (app / "node_modules").mkdir()
            (app / "node_modules/intentledger").symlink_to(sdk)
            for package in "ai", "zod", "stripe":
                (app / "node_modules" / package).symlink_to(sdk / "node_modules" / package)
        return Worker(self, ["node", app / f"{name}.mjs", *args, *(["control"] if CONTROL else [])])

    def _go(self):
        program = CACHE / f"go-worker-{_fingerprint(LIB / 'testdata', ROOT / 'client', ROOT / 'api')}"
        if not program.exists():
            _build(ROOT, "go", "build", "-buildvcs=false", "-o", program, LIB / "testdata/worker.go")
        return program


def in_each(sdks, scenario):
    """Runs a scenario with each SDK's name, which also serves as its task."""
    return lambda rig: "; ".join(f"{sdk}: {wrong}" for sdk in sdks if (wrong := scenario(rig, sdk)))


def main(scenario, **options):
    """The scenario returns what went wrong, or nothing."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        with lab.product() as binary, CLUSTERS:
            wrong = scenario(Rig(CLUSTERS.enter_context(lab.Lab(binary, flags=FLAGS, **options))))
    except (Exception, KeyboardInterrupt) as error:
        traceback.print_exc()
        print(f"RIG BROKE: {error!r}", flush=True)
        os._exit(2)
    print(f"BUG: {wrong}" if wrong else "OK", flush=True)
    os._exit(1 if wrong else 0)
