"""What the scripts of this folder add to checks/blackbox/lab.py: verdicts, and bookings in bulk."""

import os
import signal
import sys
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[3] / "checks" / "blackbox"))
import fleet
import harness
import lab
from fleet import Api, files, granted, room, why
from harness import Refused, check, eventually, new_id, together
from lab import Lab

__all__ = ["Lab", "Refused", "check", "eventually", "files", "granted", "new_id", "room", "why"]

CONTROL = "--control" in sys.argv
SECONDS = 150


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


def book_all(api: Api, tasks: list[str], request_bytes: int = 0) -> dict[str, bytes]:
    """Books a room in each task, and returns the requests. They are random, so files hold them as they are."""
    requests = {task: os.urandom(request_bytes) for task in tasks}
    together(lambda t: api.book(api.begin(t).attempt, room("Alice"), request=requests[t], finish=True), tasks, 16)
    return requests


def booked_again(api: Api, task: str) -> bool:
    """Whether a retry is granted the room that the task has booked."""
    try:
        return granted(api.claim(api.begin(task).attempt, room("Alice")))
    except Refused:
        return False


def waits_for(cluster: Lab) -> str:
    groups = cluster.status().partitions or []
    return next((replica.waits_for for group in groups for replica in group.replicas if replica.waits_for), "")
