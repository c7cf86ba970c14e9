"""What the examples of the frameworks share: a worker that is killed, a second one, and the count."""

import hashlib
import os
import signal
import subprocess
import sys
import uuid
from collections.abc import Iterator
from contextlib import contextmanager

from examples.python import hotels


def book_unprotected(hotel: str, check_in: str, check_out: str) -> dict[str, str]:
    """Book a room at the Harbour or the Station. Dates are like 2030-05-03."""
    # The usual defence, a key made from the request, is no help when the request changes.
    key = hashlib.sha256(f"{hotel} {check_in} {check_out}".encode()).hexdigest()[:20].upper()
    return hotels.book(key, hotel, check_in, check_out)


@contextmanager
def trip(mode: str) -> Iterator[str]:
    """Gives a new trip's name, and at the end prints what was booked for it."""
    with hotels.service():
        yield f"trip-{uuid.uuid4().hex[:8]}"
        booked = hotels.standing()
        print(f"{mode} the ledger: {len(booked)} booked ({', '.join(booked)})")


def worker_command(module: str, hotel: str, *args: str) -> list[str]:
    """`hotel` is the one that this worker's scripted model chooses."""
    return [sys.executable, "-m", module, hotel, *args]


def run_doomed_worker(module: str, *args: str) -> None:
    ended = subprocess.run(worker_command(module, "Harbour", *args), env=os.environ | {"DIE_AFTER_BOOKING": "1"})
    if ended.returncode != -signal.SIGKILL:
        sys.exit("the first worker ended before its booking")
