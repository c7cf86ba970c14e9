"""What this folder's scripts share: real nodes, a mock shop with books, the checkout's SDKs, and verdicts.

BLACKBOX_PORTS=LOW-HIGH   the loopback ports to use
BLACKBOX_BUILT=DIR        take `intentledger` from DIR, and build nothing
FINDS_CACHE=DIR           keep packages and builds there
TMPDIR                    where all else goes"""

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
import tomllib
import traceback
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

CONTROL = "--control" in sys.argv
LIB, CHECKOUT = Path(__file__).resolve().parent, Path.cwd()
CACHE = Path(os.environ.get("FINDS_CACHE") or Path(tempfile.gettempdir(), "finds-doors-cache"))
# No library may send anything to its maker.
QUIET = {
    "LANGSMITH_TRACING": "false",
    "LANGCHAIN_TRACING_V2": "false",
    "OPENAI_AGENTS_DISABLE_TRACING": "1",
    "PYTHONDONTWRITEBYTECODE": "1",
}
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Broken(Exception):
    """The rig failed, so nothing was judged."""


def need(condition, why):
    if not condition:
        raise Broken(why)


def until(test, seconds, every=0.02):
    """The first true value of `test`, or its last false one."""
    end = time.monotonic() + seconds
    while not (value := test()) and time.monotonic() < end:
        time.sleep(every)
    return value


def must(*argv, cwd=None):
    done = subprocess.run(
        [str(a) for a in argv], cwd=cwd, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=200
    )
    need(done.returncode == 0, f"{argv} failed: {done.stdout[-1500:]} {done.stderr[-1500:]}")
    return done.stdout


def digest(*things):
    total = hashlib.sha256()
    for thing in things:
        if isinstance(thing, Path):
            for path in sorted(p for p in thing.rglob("*") if p.is_file()):
                total.update(path.name.encode() + path.read_bytes())
        else:
            total.update(repr(thing).encode())
    return total.hexdigest()[:14]


def cached(name, make):
    """A folder of the cache, which `make` fills once."""
    CACHE.mkdir(parents=True, exist_ok=True)
    folder = CACHE / f"doors-{name}"
    with open(f"{folder}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (folder / "ready").exists():
            shutil.rmtree(folder, ignore_errors=True)
            make(folder)
            (folder / "ready").touch()
    return folder


def with_python(*extras, sdk=True):
    """Starts the script again under a Python that has these packages, and the checkout's SDK."""
    if os.environ.get("DOORS_PYTHON"):
        return
    try:
        wanted = list(extras)
        if sdk:
            wanted += tomllib.loads((CHECKOUT / "sdk/python/pyproject.toml").read_text())["project"]["dependencies"]

        def make(folder):
            must(sys.executable, "-m", "venv", folder)
            must(folder / "bin/python", "-m", "pip", "-q", "--disable-pip-version-check", "install", *wanted)

        python = cached("venv-" + digest(sys.version, wanted), make) / "bin/python"
    except Exception as error:
        print(f"RIG BROKE: {error!r}")
        sys.exit(2)
    env = {**os.environ, **QUIET, "DOORS_PYTHON": "1", "PYTHONPATH": str(CHECKOUT / "sdk/python/src") if sdk else ""}
    os.execve(python, [str(python), *sys.argv], env)


_taken = set()


def ports(count):
    """The first of `count` free ports in a row."""
    low, high = map(int, os.environ.get("BLACKBOX_PORTS", "20000-23999").split("-"))
    bases = range(low, high + 2 - count)
    for base in random.SystemRandom().sample(bases, len(bases)):
        block = range(base, base + count)
        with contextlib.suppress(OSError):
            for port in block:
                with socket.socket() as probe:
                    probe.bind(("127.0.0.1", port))
            if _taken.isdisjoint(block):
                _taken.update(block)
                return base
    raise Broken("no free ports")


def forget_witness(peer_port):
    name = hashlib.sha256(f"127.0.0.1:{peer_port}".encode()).hexdigest()[:32]
    Path(f"/dev/shm/intentledger-{os.geteuid()}-{name}").unlink(missing_ok=True)


def post(url, body, timeout=30):
    request = urllib.request.Request(url, json.dumps(body).encode(), {"Content-Type": "application/json"})
    with DIRECT.open(request, timeout=timeout) as answer:
        return json.load(answer)


class Shop:
    """A provider whose books are the judge. POST /sell, /find, /bar and /cancel, each with a `key`. It honours keys."""

    def __init__(self):
        self.sales, self.barred, self.lock, shop = {}, set(), threading.Lock(), self

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self):
                answer = json.dumps(
                    shop.answer(self.path[1:], json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
                ).encode()
                self.send_response(200)
                self.send_header("Content-Length", str(len(answer)))
                self.end_headers()
                self.wfile.write(answer)

            def log_message(self, *_):
                pass

        self.server = ThreadingHTTPServer(("127.0.0.1", ports(1)), Handler)
        self.url = f"http://127.0.0.1:{self.server.server_port}"
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def answer(self, verb, body):
        key = body["key"]
        with self.lock:
            if verb == "sell" and key not in self.barred:
                self.sales.setdefault(key, body)
            elif verb == "bar" and key not in self.sales:
                self.barred.add(key)
            elif verb == "cancel":
                self.sales.pop(key, None)
                self.barred.add(key)
            return {"receipt": f"R-{key}" if key in self.sales else None}

    def sold(self, **match):
        with self.lock:
            return [sale for sale in self.sales.values() if all(sale.get(k) == v for k, v in match.items())]


class Rig(contextlib.ExitStack):
    def __enter__(self):
        super().__enter__()
        need((CHECKOUT / "cmd/intentledger").is_dir(), "run this from the root of a checkout")
        self.folder = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="doors-", ignore_cleanup_errors=True)))
        for name in [n for n in os.environ if n.startswith(("INTENTLEDGER_", "OTEL_"))]:
            del os.environ[name]
        if built := os.environ.get("BLACKBOX_BUILT"):
            self.binary = Path(built, "intentledger").resolve()
        else:
            self.binary = self.folder / "intentledger"
            must("go", "build", "-buildvcs=false", "-o", self.binary, "./cmd/intentledger")
        self.app = self.program = None
        return self

    def spawn(self, argv, **how):
        """The process gets a group of its own, which ends with the rig."""
        process = subprocess.Popen([str(a) for a in argv], start_new_session=True, **how)

        @self.callback
        def end():
            if process.poll() is None:
                with contextlib.suppress(OSError):
                    os.killpg(process.pid, signal.SIGKILL)
            process.wait()

        return process

    def cluster(self, secure=False):
        """Three nodes, each a process."""
        self.base, self.nodes, self.flags = ports(6), {}, []
        self.addrs = [f"127.0.0.1:{self.base + 2 * i}" for i in range(3)]
        self.addr = os.environ["INTENTLEDGER_ADDR"] = ",".join(self.addrs)
        if secure:
            certs = self.folder / "certs"
            must(self.binary, "certs", "--dir", certs, "127.0.0.1")
            self.flags = ["--certs", certs / "nodes/127.0.0.1"]
            os.environ.update(
                INTENTLEDGER_CA=str(certs / "ca.crt"), INTENTLEDGER_KEY=(certs / "first.key").read_text().strip()
            )
        for i in range(3):
            self.callback(forget_witness, self.base + 2 * i + 1)
            self.start(i)
        self.cli("init")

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
                    *self.flags,
                ],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def cli(self, *args):
        return must(self.binary, *args, "--addr", self.addrs[0])

    def shop(self):
        shop = Shop()
        self.callback(shop.server.shutdown)
        os.environ["SHOP"] = shop.url
        return shop

    def run(self, argv, seconds=90, dies=False):
        """Runs a worker to its end. Returns the JSON objects that it printed, merged."""
        process = self.spawn(
            argv, cwd=self.folder, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
        )
        out, err = process.communicate(timeout=seconds)
        need(
            process.returncode == (-signal.SIGKILL if dies else 0),
            f"{argv[1:]} ended with {process.returncode}: {out[-800:]} {err[-1500:]}",
        )
        said = {"log": err}
        for line in out.splitlines():
            if line.startswith("{"):
                said |= json.loads(line)
        return said

    def ts(self, name, *args, packages=(), **how):
        if not self.app:
            source = CHECKOUT / "sdk/typescript"

            def make(folder):
                shutil.copytree(source, folder, ignore=shutil.ignore_patterns("node_modules", "dist", "build"))
                must(
                    "npm", "ci", "--include=dev", "--no-audit", "--no-fund", "--loglevel=error", cwd=folder
                )  # This compiles it too.

            sdk = cached("ts-" + digest(source / "src"), make)
            self.app = shutil.copytree(LIB / "ts", self.folder / "app")
            (self.app / "node_modules").mkdir()
            (self.app / "node_modules/intentledger").symlink_to(sdk)
            for package in ("ai", "zod", "@opentelemetry"):
                (self.app / "node_modules" / package).symlink_to(sdk / "node_modules" / package)
        return self.run(["node", self.app / f"{name}.mjs", *args], **how)

    def go(self, *args, **how):
        if not self.program:
            self.program = self.folder / "worker"
            must("go", "build", "-o", self.program, LIB / "go")
        return self.run([self.program, *args], **how)


def main(scenario):
    """`scenario` takes a Rig, and returns what went wrong, or nothing."""

    def stop(number, _):
        raise Broken(f"the script got signal {number}")

    for number in (signal.SIGALRM, signal.SIGTERM):
        signal.signal(number, stop)
    signal.alarm(int(os.environ.get("RIG_SECONDS", 240)))
    try:
        with Rig() as rig:
            wrong = scenario(rig)
    except Exception as error:
        if not isinstance(error, Broken):
            traceback.print_exc()
        verdict, code = f"RIG BROKE: {error!r}", 2
    else:
        verdict, code = (f"BUG: {wrong}", 1) if wrong else ("RIGHT: the outcome is right", 0)
    print(verdict, flush=True)
    os._exit(code)
