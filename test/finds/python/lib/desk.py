"""What this folder's scripts share: three real nodes, a shop whose books are the judge, and one process per delivery.

BLACKBOX_PORTS=LOW-HIGH   the loopback ports to use
BLACKBOX_BUILT=DIR        take `intentledger` from DIR, and build nothing
FINDS_PYTHON=PATH         a Python that already has sdk/python/requirements-dev.txt
FINDS_CACHE, TMPDIR       where those packages and the data go"""

import fcntl
import hashlib
import json
import os
import pickle
import random
import shutil
import signal
import socket
import sqlite3
import subprocess
import sys
import tempfile
import time
import traceback
import warnings
from contextlib import closing, suppress
from pathlib import Path

CONTROL = "--control" in sys.argv


def _restart_with_packages():
    try:
        if not (python := os.environ.get("FINDS_PYTHON")):
            wanted = Path("sdk/python/requirements-dev.txt")
            home = os.environ.get("FINDS_CACHE", tempfile.gettempdir())
            venv = Path(home, "desk-" + hashlib.sha256(wanted.read_bytes()).hexdigest()[:12])
            python = str(venv / "bin/python")
            with open(f"{venv}.lock", "w") as lock:
                fcntl.flock(lock, fcntl.LOCK_EX)
                if not (venv / "ready").exists():
                    subprocess.run([sys.executable, "-m", "venv", "--clear", venv], check=True)
                    subprocess.run([python, "-m", "pip", "-q", "install", "-r", wanted], check=True)
                    (venv / "ready").touch()
        env = {name: value for name, value in os.environ.items() if not name.startswith("INTENTLEDGER_")}
        env |= dict(DESK_READY="1", PYTHONPATH=str(Path("sdk/python/src").resolve()), PYTHONDONTWRITEBYTECODE="1")
        env |= dict(OTEL_SDK_DISABLED="true", LANGSMITH_TRACING="false", LANGCHAIN_TRACING_V2="false")
        env |= dict(
            OPENAI_AGENTS_DISABLE_TRACING="1", PYDANTIC_AI_NO_BANNER="1", NO_PROXY="127.0.0.1", no_proxy="127.0.0.1"
        )
        os.execve(python, [python, "-u", *sys.argv], env)
    except (OSError, subprocess.CalledProcessError) as error:
        print(f"RIG BROKE: {error!r}")
        sys.exit(2)


if not os.environ.get("DESK_READY"):
    _restart_with_packages()
warnings.simplefilter("ignore")

import intentledger as il

ROOM, FLIGHT, PAYMENT = il.Intent("lodging"), il.Intent("flight"), il.Intent("payment")
FOLDER = Path(tempfile.mkdtemp(prefix="desk-"))
_groups, _held = set(), []


def need(condition, why):
    if not condition:
        raise RuntimeError(why)


def ports():
    """The first of nine free ports. The one before them stays bound, to keep other runs away."""
    low, high = map(int, os.environ.get("BLACKBOX_PORTS", "18000-18999").split("-"))
    blocks = range(low, high - 8, 10)
    for base in random.sample(blocks, len(blocks)):
        with suppress(OSError):
            holder = socket.socket()
            holder.bind(("127.0.0.1", base))
            for port in range(base + 1, base + 10):
                with socket.socket() as probe:
                    probe.bind(("127.0.0.1", port))
            _held.append(holder)
            return base + 1
    raise RuntimeError("no free ports")


def spawn(*argv):
    log = (FOLDER / "log").open("ab")
    process = subprocess.Popen(
        list(map(str, argv)), stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
    )
    _groups.add(process.pid)
    return process


def sql(statement, *values):
    with closing(sqlite3.connect(FOLDER / "books", timeout=60, isolation_level=None)) as db:
        db.execute("pragma synchronous=off")
        return db.execute(statement, values).fetchall()


def sell(grant, what, token=None):
    """The shop's one call. It takes no token twice, and none that a check has barred."""
    token, task = token or grant.token, il.Attempt.current().task
    try:
        sql("insert into books values (?,?,?,?,?,'stands')", token, task, what, grant.purpose, grant.amount)
    except sqlite3.IntegrityError:
        raise il.Declined("the token is barred") from None
    return f"{what}: {grant.purpose} of {grant.amount}"


def _find_or_bar(claim):
    sql("insert or ignore into books values (?,'','','',0,'barred')", claim.token)
    ((what, purpose, amount, state),) = sql("select what, purpose, amount, state from books where token=?", claim.token)
    return None if state == "barred" else f"{what}: {purpose} of {amount}"


def _cancel(claim):
    for part in [*claim.amended, claim]:
        sql("update books set state='cancelled' where token=? and state='stands'", part.token)
    return il.Finding("cancelled")


SHOP = il.Provider("shop", check=il.checks.fencing(_find_or_bar), cancel=_cancel)


def protect(**options):
    return il.protect(provider=SHOP, currency="usd", **options)


def books(task):
    """What stands at the shop, oldest first, as (what, purpose, amount)."""
    return sql("select what, purpose, amount from books where task=? and state='stands' order by rowid", task)


def paid(task):
    sign = {"charge": 1, "capture": 1, "add": 1, "refund": -1}
    return sum(sign.get(purpose, 0) * amount for what, purpose, amount in books(task) if what == "card")


def listed(task):
    return worker(lambda: [(claim.intent.kind, claim.loose_ends) for claim in il.Ledger().get_task(task).open])


class Failed:
    """How a worker ended, if it returned nothing."""

    def __init__(self, kind, text="", trace=""):
        self.kind, self.text, self.trace = kind, text, trace

    def __repr__(self):
        return f"{self.kind}({self.text[:200]!r})"


def die():
    os.kill(os.getpid(), signal.SIGKILL)


class Worker:
    """Runs `work` in a process of its own."""

    def __init__(self, work, *args, **named):
        self.answer = FOLDER / f"answer-{os.urandom(8).hex()}"
        self.pid = os.fork()
        if self.pid:
            _groups.add(self.pid)
            return
        try:
            os.setsid()
            try:
                result = pickle.dumps(work(*args, **named))
            except BaseException as error:
                result = pickle.dumps(Failed(type(error).__name__, str(error), traceback.format_exc()))
            self.answer.with_suffix(".part").write_bytes(result)
            self.answer.with_suffix(".part").rename(self.answer)
        finally:
            os._exit(0)

    def result(self):
        os.waitpid(self.pid, 0)
        _groups.discard(self.pid)
        return pickle.loads(self.answer.read_bytes()) if self.answer.exists() else Failed("Killed")


def worker(work, *args, **named):
    return Worker(work, *args, **named).result()


def _serve():
    ledger = il.Ledger()
    ledger.serve(SHOP)
    time.sleep(3600)


def _start():
    binary = Path(os.environ.get("BLACKBOX_BUILT", FOLDER), "intentledger").resolve()
    if not binary.exists():
        subprocess.run(["go", "build", "-o", binary, "./cmd/intentledger"], check=True)
    base = ports()
    dev = spawn(binary, "dev", "--dir", FOLDER / "ledger", "--base-port", base)
    while not (FOLDER / "ledger/cluster.json").exists():
        need(dev.poll() is None, "the cluster did not start")
        time.sleep(0.1)
    os.environ["INTENTLEDGER_ADDR"] = ",".join(f"127.0.0.1:{base + 2 * i}" for i in range(3))
    sql("create table books (token primary key, task, what, purpose, amount, state)")
    sql("create index by_task on books (task)")
    version = worker(lambda: il.Ledger().set_provider(SHOP))
    need(not isinstance(version, Failed), f"set_provider: {version}")
    Worker(_serve)


def main(*cases, seconds=240):
    """Each case returns what went wrong, or nothing."""

    def stop(*_):
        raise TimeoutError("the script was stopped, or ran out of time")

    signal.signal(signal.SIGALRM, stop)
    signal.signal(signal.SIGTERM, stop)
    signal.alarm(seconds)
    try:
        _start()
        wrong = [what for case in cases if (what := case())]
        verdict, code = ("BUG: " + "; ".join(wrong), 1) if wrong else ("OK: the outcome is right", 0)
    except BaseException as error:
        traceback.print_exc()
        verdict, code = f"RIG BROKE: {error!r}", 2
    with suppress(OSError, ValueError):
        _groups.update(
            node["pid"]
            for node in json.loads((FOLDER / "ledger/cluster.json").read_text())["nodes"]
            if _ours(node["pid"])
        )
    for group in _groups:
        for kill in os.killpg, os.kill:
            with suppress(OSError):
                kill(group, signal.SIGKILL)
    time.sleep(0.2)
    shutil.rmtree(FOLDER, ignore_errors=True)
    print(verdict, flush=True)
    os._exit(code)


def _ours(pid):
    with suppress(OSError):
        return str(FOLDER).encode() in Path(f"/proc/{pid}/cmdline").read_bytes()
    return False
