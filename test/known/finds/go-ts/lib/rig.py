"""What the scripts share: builds of the checkout, a dev cluster, a mock provider with books, and workers as processes.

BLACKBOX_PORTS=17500-19999   the loopback ports to use
BLACKBOX_BUILT=DIR           take `intentledger` from DIR
FINDS_CACHE=DIR              keep the builds of the SDKs there, by a hash of their sources
TMPDIR                       where all else goes"""

import contextlib
import fcntl
import hashlib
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
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

HERE, CHECKOUT = Path(__file__).resolve().parent, Path.cwd()
CONTROL = "--control" in sys.argv


class Broken(Exception):
    """The rig failed, so nothing is known."""


def must(folder, *argv):
    done = subprocess.run(
        argv,
        cwd=folder,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=200,
    )
    if done.returncode:
        raise Broken(f"{' '.join(map(str, argv))} failed:\n{done.stdout[-2000:]}")


def free_ports(count, taken=None):
    if taken is None:
        taken = set()
    low, high = map(int, os.environ.get("BLACKBOX_PORTS", "17500-19999").split("-"))
    bases = range(low, high + 2 - count)
    for base in random.sample(bases, len(bases)):
        ports = range(base, base + count)
        with contextlib.suppress(OSError):
            for port in ports:
                with socket.socket() as probe:
                    probe.bind(("127.0.0.1", port))
            if taken.isdisjoint(ports):
                taken.update(ports)
                return base
    raise Broken("no free ports")


def until(condition, seconds, what=None):
    """The condition's first true value. If there is none in time: None, or Broken if `what` names it."""
    end = time.monotonic() + seconds
    while not (value := condition()):
        if time.monotonic() > end:
            if what:
                raise Broken(f"waited {seconds} s for {what}")
            return None
        time.sleep(0.02)
    return value


def digest(*folders):
    total = hashlib.sha256()
    for folder in folders:
        for path in sorted(Path(folder).rglob("*")):
            if path.is_file():
                total.update(path.name.encode() + path.read_bytes())
    return total.hexdigest()[:16]


class Server(ThreadingHTTPServer):
    daemon_threads, request_queue_size = True, 1024

    def handle_error(self, *_):
        pass  # A worker that is killed breaks its connections.


class Provider:
    """An idempotent and fencing provider. Its books are the judge. POST /act, /find, /bar and /cancel, each with a
    token."""

    def __init__(self):
        self.books, self.barred, self.lock = {}, set(), threading.Lock()
        provider = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version, wbufsize, disable_nagle_algorithm = "HTTP/1.1", -1, True

            def do_POST(self):
                body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                answer = json.dumps(provider.answer(self.path[1:], body)).encode()
                self.send_response(200)
                self.send_header("Content-Length", str(len(answer)))
                self.end_headers()
                self.wfile.write(answer)

            def log_message(self, *_):
                pass

        self.server = Server(("127.0.0.1", free_ports(1)), Handler)
        self.url = f"http://127.0.0.1:{self.server.server_port}"
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def answer(self, verb, body):
        token = body["token"]
        with self.lock:
            if verb == "act" and token not in self.barred:
                self.books.setdefault(token, {**body, "cancelled": False})
            elif verb == "bar" and token not in self.books:
                self.barred.add(token)
            elif verb == "cancel" and token in self.books:
                self.books[token]["cancelled"] = True
            return {"receipt": f"R-{token}" if token in self.books else None}

    def standing(self, **match):
        with self.lock:
            return [
                entry
                for entry in self.books.values()
                if not entry["cancelled"] and all(entry.get(k) == v for k, v in match.items())
            ]


class Worker:
    """A process whose lines of JSON are events."""

    def __init__(self, argv, env, cwd):
        self.events, self.text = [], []
        self.process = subprocess.Popen(
            argv,
            env=env,
            cwd=cwd,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            errors="replace",
            start_new_session=True,
        )
        self.reader = threading.Thread(target=self.read, daemon=True)
        self.reader.start()

    def read(self):
        for line in self.process.stdout:
            try:
                self.events.append(dict(json.loads(line)))
            except (ValueError, TypeError):
                self.text.append(line.rstrip())

    def all(self, name):
        return [event for event in list(self.events) if event.get("event") == name]

    def wait_for(self, name, seconds=30, needed=True):
        found = until(lambda: self.all(name) or not self.reader.is_alive(), seconds) and self.all(name)
        if not found and needed:
            raise Broken(f"a worker did not say {name!r}: {self.events[-3:]} {' | '.join(self.text[-15:])}")
        return found[0] if found else None

    def tell(self, line="go"):
        self.process.stdin.write(line + "\n")
        self.process.stdin.flush()

    def signal(self, number):
        if self.process.poll() is None:
            self.process.send_signal(number)

    def stop(self):
        self.signal(signal.SIGKILL)
        self.process.wait()


class Rig(contextlib.ExitStack):
    def __enter__(self):
        super().__enter__()
        if not (CHECKOUT / "cmd/intentledger").is_dir():
            raise Broken("run this from the root of a checkout")
        self.folder = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="finds-", ignore_cleanup_errors=True)))
        self.cache = Path(os.environ.get("FINDS_CACHE", self.folder))
        self.env = {k: v for k, v in os.environ.items() if not k.startswith("INTENTLEDGER_")} | {
            "NO_PROXY": "127.0.0.1",
            "no_proxy": "127.0.0.1",
        }
        if built := os.environ.get("BLACKBOX_BUILT"):
            self.binary = Path(built, "intentledger").resolve()
        else:
            self.binary = self.folder / "intentledger"
            must(CHECKOUT, "go", "build", "-buildvcs=false", "-o", self.binary, "./cmd/intentledger")
        self.app = self.program = None
        return self

    def cluster(self, nodes=3):
        folder, base = self.folder / "cluster", free_ports(2 * nodes)
        with open(self.folder / "dev.log", "w") as log:
            dev = subprocess.Popen(
                [
                    self.binary,
                    "dev",
                    "--dir",
                    folder,
                    "--nodes",
                    str(nodes),
                    "--racks",
                    str(min(nodes, 3)),
                    "--base-port",
                    str(base),
                ],
                env=self.env,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        self.nodes = []

        @self.callback
        def stop():
            self.signal_nodes(signal.SIGCONT, *self.nodes)
            dev.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                dev.wait(15)
            self.signal_nodes(signal.SIGKILL, *self.nodes if dev.poll() is None else ())
            dev.kill()
            dev.wait()
            for i in range(nodes):  # The witnesses of these nodes.
                peer = hashlib.sha256(f"127.0.0.1:{base + 2 * i + 1}".encode()).hexdigest()[:32]
                Path(f"/dev/shm/intentledger-{os.geteuid()}-{peer}").unlink(missing_ok=True)

        until((folder / "cluster.json").exists, 60, "the dev cluster")
        self.nodes = json.loads((folder / "cluster.json").read_text())["nodes"]
        self.env["INTENTLEDGER_ADDR"] = ",".join(node["addr"] for node in self.nodes)

    def signal_nodes(self, number, *nodes):
        for node in nodes:
            with contextlib.suppress(ProcessLookupError):
                os.kill(node["pid"], number)

    def provider(self, kind=Provider):
        provider = kind()
        self.callback(provider.server.shutdown)
        self.env["PROVIDER"] = provider.url
        return provider

    def cli(self, *args):
        return subprocess.run([self.binary, *args], env=self.env, capture_output=True, text=True, timeout=30).stdout

    def build_ts(self):
        with open(self.cache / "sdk.lock", "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            self._build_ts()

    def build_go(self):
        if not self.program:
            self.program = self.folder / "worker"
            must(CHECKOUT, "go", "build", "-o", self.program, HERE / "go")

    def _build_ts(self):
        if not self.app:
            source = CHECKOUT / "sdk/typescript"
            sdk = self.cache / f"sdk-{digest(source / 'src')}"
            if not (sdk / "built").exists():
                shutil.copytree(
                    source, sdk, ignore=shutil.ignore_patterns("node_modules", "dist", "build"), dirs_exist_ok=True
                )
                must(
                    sdk, "npm", "ci", "--include=dev", "--no-audit", "--no-fund", "--loglevel=error"
                )  # This also compiles it.
                (sdk / "built").touch()
            self.app = shutil.copytree(HERE / "ts", self.folder / "app")
            (self.app / "node_modules").mkdir()
            (self.app / "node_modules/intentledger").symlink_to(sdk)
            for name in ("ai", "zod"):
                (self.app / "node_modules" / name).symlink_to(sdk / "node_modules" / name)

    def start(self, argv, **env):
        worker = Worker([str(word) for word in argv], self.env | env, self.folder)
        self.callback(worker.stop)
        return worker

    def ts(self, name, *args, **env):
        self.build_ts()
        return self.start(["node", self.app / f"{name}.mjs", *args], **env)

    def go(self, name, *args, **env):
        self.build_go()
        return self.start([self.program, name, *args], **env)


def main(scenario):
    """The scenario returns whether the bug showed, and what was seen."""
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, lambda *_: sys.exit(2))
    try:
        with Rig() as rig:
            shows, seen = scenario(rig)
    except Exception as error:
        if not isinstance(error, Broken):
            traceback.print_exc()
        print(f"RIG BROKE: {error}")
        sys.exit(2)
    print(f"{'BUG' if shows else 'RIGHT'}: {seen}")
    sys.exit(1 if shows else 0)
