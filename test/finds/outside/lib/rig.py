"""Three real nodes, a worker process for each SDK, and the verdict.

BLACKBOX_PORTS=LOW-HIGH   the loopback ports to use
BLACKBOX_BUILT=DIR        take `intentledger` from DIR
FINDS_CACHE=DIR           keep the builds of the SDKs there"""

import contextlib
import hashlib
import json
import os
import random
import select
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request
import uuid
from pathlib import Path

from cardbank import Bank, sign

LIB, ROOT = Path(__file__).resolve().parent, Path.cwd()
CONTROL = "--control" in sys.argv
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
CARD = {"payment_method": "pm_saved", "customer": "cus_1"}


class Broken(Exception):
    """The rig failed, so nothing was judged."""


def need(condition, why):
    if not condition:
        raise Broken(why)
    return condition


def until(test, seconds):
    end = time.monotonic() + seconds
    while not (value := test()) and time.monotonic() < end:
        time.sleep(0.1)
    return value


def build(folder, *argv):
    done = subprocess.run(argv, cwd=folder, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=240)
    need(done.returncode == 0, f"{argv} failed: {(done.stdout + done.stderr)[-2000:]}")


def fingerprint(folder):
    files = sorted(path for path in folder.rglob("*") if path.suffix in (".py", ".ts"))
    return hashlib.sha256(b"".join(path.read_bytes() for path in files)).hexdigest()[:16]


def call(purpose, amount=None, **terms):
    opens = (
        {"currency": "usd", "request": CARD if purpose != "book" else amount}
        if purpose in ("book", "charge", "hold")
        else {}
    )
    return {"purpose": purpose} | ({} if amount is None else {"amount": amount}) | opens | terms


class Rig(contextlib.ExitStack):
    def open(self):
        need((ROOT / "cmd/intentledger").is_dir(), "run this from the root of a checkout")
        self.folder = Path(
            self.enter_context(tempfile.TemporaryDirectory(prefix="outside-", ignore_cleanup_errors=True))
        )
        self.cache = Path(os.environ.get("FINDS_CACHE", self.folder))
        self.binary = Path(os.environ.get("BLACKBOX_BUILT", self.folder), "intentledger").resolve()
        if "BLACKBOX_BUILT" not in os.environ:
            build(ROOT, "go", "build", "-buildvcs=false", "-o", self.binary, "./cmd/intentledger")
        self.env = {
            name: value
            for name, value in os.environ.items()
            if not name.startswith("INTENTLEDGER_") and "proxy" not in name.lower()
        }
        dev = self.spawn([self.binary, "dev", "--dir", self.folder / "dev", "--base-port", self.ports(6)])
        self.callback(lambda: (dev.terminate(), dev.wait(20)))
        manifest = self.folder / "dev/cluster.json"
        need(
            until(lambda: manifest.exists() and manifest.read_text().endswith(("}", "\n")), 90),
            "the cluster did not start",
        )
        self.addrs = [node["addr"] for node in json.loads(manifest.read_text())["nodes"]]
        self.env["INTENTLEDGER_ADDR"] = ",".join(self.addrs)

    def ports(self, count):
        low, high = map(int, os.environ.get("BLACKBOX_PORTS", "24000-24999").split("-"))
        for start in random.sample(range(low, high - 8, 8), len(range(low, high - 8, 8))):
            with contextlib.suppress(OSError):
                self.enter_context(socket.socket()).bind(("127.0.0.1", start))  # It keeps other runs away.
                for port in range(start + 1, start + 1 + count):
                    with socket.socket() as probe:
                        probe.bind(("127.0.0.1", port))
                return start + 1
        raise Broken("no free ports")

    def spawn(self, argv, **streams):
        with (self.folder / "log").open("a") as log:
            streams = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log} | streams
            process = subprocess.Popen(list(map(str, argv)), env=self.env, cwd=self.folder, **streams)
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def cli(self, *args):
        done = subprocess.run(
            [self.binary, *map(str, args), "--addr", self.addrs[0]],
            env=self.env,
            capture_output=True,
            text=True,
            timeout=90,
        )
        return done.returncode, done.stdout + done.stderr

    def api(self, method, **request):
        url = f"http://{self.addrs[0]}/intentledger.v1.Ledger/{method}"
        return json.load(
            DIRECT.open(
                urllib.request.Request(url, json.dumps(request).encode(), {"Content-Type": "application/json"}),
                timeout=30,
            )
        )

    def python(self):
        venv = self.cache / f"stripe-venv-{fingerprint(ROOT / 'sdk/python/src')}"
        if not (venv / "ready").exists():
            source = shutil.copytree(
                ROOT / "sdk/python", self.folder / "python", ignore=shutil.ignore_patterns(".*", "build")
            )
            build(ROOT, sys.executable, "-m", "venv", "--clear", venv)
            build(ROOT, venv / "bin/pip", "install", "--quiet", f"{source}[stripe]")
            (venv / "ready").touch()
        return [venv / "bin/python", LIB / "worker.py"]

    def typescript(self):
        app, sdk = self.folder / "ts", self.cache / f"stripe-ts-{fingerprint(ROOT / 'sdk/typescript/src')}"
        if not (sdk / "dist/index.js").exists():
            shutil.copytree(
                ROOT / "sdk/typescript",
                sdk,
                ignore=shutil.ignore_patterns("node_modules", "dist", "build"),
                dirs_exist_ok=True,
            )
            build(sdk, "npm", "ci", "--include=dev", "--no-audit", "--no-fund", "--loglevel=error")
        if not app.exists():
            (app / "node_modules").mkdir(parents=True)
            shutil.copy(LIB / "worker.mjs", app)
            (app / "node_modules/intentledger").symlink_to(sdk)
            (app / "node_modules/stripe").symlink_to(sdk / "node_modules/stripe")
        return ["node", app / "worker.mjs"]


class Shop:
    """One task, with its own worker and its own account at the stand-in."""

    def __init__(self, rig, sdk, mode="protect"):
        self.rig, self.sdk, self.bank, self.task = rig, sdk, Bank(rig.ports(1)), f"trip-{uuid.uuid4().hex[:8]}"
        self.start(mode)

    def start(self, mode="protect"):
        self.worker = self.rig.spawn(
            [*getattr(self.rig, self.sdk)(), self.bank.port, self.task, mode],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )

    def ask(self, **order):
        self.worker.stdin.write(json.dumps(order).encode() + b"\n")
        self.worker.stdin.flush()
        line = select.select([self.worker.stdout], [], [], 120)[0] and self.worker.stdout.readline()
        return json.loads(need(line, f"the worker gave no answer: {(self.rig.folder / 'log').read_text()[-1500:]}"))

    def step(self, name, *calls, patience=20):
        answer = self.ask(task=self.task, step=name, calls=calls, patience=patience)
        print(f"{self.sdk}: {name}: {str(answer)[:330]}", flush=True)
        return answer

    def must(self, name, *calls):
        """The token of the last call."""
        last = need(self.step(name, *calls).get("ok"), f"the step {name} failed")[-1]
        return last["token"] if isinstance(last, dict) else last

    def deliver(self):
        """Sends each waiting event once. One that is answered with an error goes on waiting."""
        for event in list(self.bank.unsent):
            body, signature = sign(event)
            answer = self.ask(body=body, signature=signature)
            print(
                f"{self.sdk}: webhook {event['type']} {event['data']['object']['id']}: {answer.get('error', 'taken')[:230]}",
                flush=True,
            )
            if "ok" in answer:
                self.bank.unsent.remove(event)

    def books(self):
        entries = [
            e for e in self.rig.api("ListEntries", task=self.task).get("entries", []) if e["provider"] == self.task
        ]
        return sum(int(e.get("paid", 0)) for e in entries), sum(int(e.get("held", 0)) for e in entries)

    def listed(self):
        return [
            name
            for claim in self.rig.api("GetTask", task=self.task).get("open", [])
            for name in claim.get("looseEnds") or [claim["state"]]
        ]

    def state(self):
        text = f"paid and held are {self.bank.books()} at Stripe and {self.books()} in the ledger, and it lists {self.listed() or 'nothing'}"
        print(f"{self.sdk}: {text}", flush=True)
        return text


def main(scenario, sdks=("python", "typescript"), mode="protect"):
    """The scenario is run with each SDK. It returns what went wrong, or nothing."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with Rig() as rig:
            rig.open()
            wrong = [f"{sdk}: {what}" for sdk in sdks if (what := scenario(Shop(rig, sdk, mode)))]
    except Exception as error:
        traceback.print_exc()
        print(f"RIG BROKE: {error}")
        sys.exit(2)
    print("BUG: " + "; ".join(wrong) if wrong else "RIGHT: the outcome is as promised")
    sys.exit(1 if wrong else 0)
