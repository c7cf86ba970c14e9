"""What the scripts of this folder add to checks/blackbox/lab.py: verdicts, earlier releases, and damage."""

import fcntl
import os
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[3] / "checks" / "blackbox"))
import fleet
import harness
import lab
from fleet import Api, files, granted, room, why
from harness import Msg, Refused, check, eventually, new_id, together
from lab import Lab

__all__ = ["Lab", "Refused", "check", "eventually", "files", "granted", "new_id", "room", "why"]

CONTROL = "--control" in sys.argv
FIRST, SECOND = "001f5b8", "d979f05"  # The earlier releases.
CACHE = Path(os.environ.get("FINDS_CACHE") or tempfile.gettempdir())
SECONDS = 150
SAVE_SECONDS = 4  # After this long, a stop puts a write into a table of the state.


def main(scenario: Callable[[Path], str | None]) -> None:
    """`scenario` takes the product's path, and returns what went wrong, or nothing."""
    wrong = []
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the nodes are stopped too.
    try:
        with lab.product() as binary:
            fleet.ENDS_BY = harness.now() + SECONDS
            problem = fleet.attempt(lambda: wrong.append(scenario(binary)))
    except (Exception, KeyboardInterrupt) as error:
        problem = repr(error)
    verdict, code = (f"RIG BROKE: {problem}", 2) if problem else (f"BUG: {wrong[0]}", 1) if wrong[0] else ("OK", 0)
    print(verdict, flush=True)
    os._exit(code)


def within(seconds: float, probe: Callable[[], object]) -> bool:
    end = harness.now() + seconds
    while not (held := probe()) and harness.now() < end:
        time.sleep(0.2)
    return bool(held)


def release(commit: str) -> Path:
    """Its source, from the repository's history, with its program in bin/."""
    folder = CACHE / f"admitted-{commit}"
    folder.mkdir(parents=True, exist_ok=True)
    with open(f"{folder}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (folder / "bin/intentledger").exists():
            source = subprocess.run(["git", "archive", commit], check=True, capture_output=True).stdout
            subprocess.run(["tar", "-x", "-C", folder], input=source, check=True)
            subprocess.run(
                ["go", "build", "-buildvcs=false", "-o", "bin/", "./cmd/intentledger"], cwd=folder, check=True
            )
    return folder


def book_all(api: Api, tasks: list[str], request_bytes: int = 0) -> dict[str, bytes]:
    """Books a room in each task, and returns the requests. They are random, so files hold them as they are."""
    requests = {task: os.urandom(request_bytes) for task in tasks}
    together(lambda t: api.book(api.begin(t).attempt, room("Alice"), request=requests[t], finish=True), tasks, 16)
    return requests


def readable(api: Api, task: str) -> bool:
    try:
        return bool(api.once("ListEffects", task=task, timeout=2).effects)
    except Refused:
        return False


def booked_again(api: Api, task: str) -> bool:
    """Whether a retry is granted the room that the task has booked."""
    try:
        return granted(api.claim(api.begin(task).attempt, room("Alice")))
    except Refused:
        return False


def waits_for(cluster: Lab) -> str:
    groups = cluster.status().partitions or []
    return next((replica.waits_for for group in groups for replica in group.replicas if replica.waits_for), "")


def state_files(node: Msg, pattern: str) -> list[Path]:
    return sorted(Path(node.data, "state").glob(pattern))


def lose_record(node: Msg, request: bytes) -> None:
    """Spoils a stopped node's stored copy of a large request, and the parity that could mend it."""
    piece = request[len(request) // 2 :][:16]
    holders = [path for path in state_files(node, "*.blob") if piece in path.read_bytes()]
    check(holders, f"no file of {node.name} holds the request")
    for path in holders:
        fleet.flip(path, path.read_bytes().index(piece))
        for parity in state_files(node, f"{path.stem}*.parity"):
            parity.unlink()


def flip_in_keys(node: Msg, within_keys: bytes, place: float) -> None:
    """Flips one bit in the table that has those bytes most often: at the first of them for 0, and the last for 1."""
    table = max(state_files(node, "*.sst"), key=lambda path: path.read_bytes().count(within_keys))
    parts = table.read_bytes().split(within_keys)
    check(len(parts) > 100, f"no table of {node.name} holds many of the keys")
    fleet.flip(table, len(within_keys.join(parts[: int(place * (len(parts) - 2)) + 1])))


def run_with_sdk(checkout: Path, cluster: Lab, program: str) -> str:
    """Runs a program with that checkout's Python SDK, and returns what it prints."""
    packages = tomllib.loads((checkout / "sdk/python/pyproject.toml").read_text())["project"]["dependencies"]
    folder = cluster.folder / "packages"
    subprocess.run([sys.executable, "-m", "pip", "-q", "install", "--target", folder, *packages], check=True)
    env = {"PYTHONPATH": f"{checkout / 'sdk/python/src'}:{folder}", "INTENTLEDGER_ADDR": ",".join(cluster.addrs)}
    done = subprocess.run(
        [sys.executable, "-c", program], env=os.environ | env, capture_output=True, text=True, timeout=60
    )
    check(done.returncode == 0, f"the program failed: {done.stderr[-600:]}")
    return done.stdout.strip()
