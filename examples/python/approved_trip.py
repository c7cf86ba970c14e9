"""What the examples with an approval share: a payment, the scripted model's choices, and the three workers' story."""

import re
import subprocess
import tempfile
import uuid
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from examples.python import hotels
from examples.python.kill_and_retry import run_doomed_worker, worker_command
from intentledger import Grant, Intent, Provider, checks, protect

ASK = "Find me a hotel for 3 to 6 May, and pay for it."
CENTS = {"Harbour": 36000, "Station": 45000}


def _charge(token: str, cents: int) -> str:
    return str(hotels.ask("/providers/idempotent/call", {"token": token, "request": {"cents": cents}})["id"])


BANK = Provider("idempotent", check=checks.idempotent(lambda c: _charge(c.token, c.amount), key_life=86400))
PROVIDERS = [*hotels.PROVIDERS, BANK]


def payment(before: Callable[..., object] | None = None) -> Callable[..., str]:
    @protect(
        provider=BANK,
        intent=Intent("payment"),
        purpose="charge",
        currency="usd",
        amount=lambda hotel: CENTS[hotel],
        needs=[Intent("lodging")],
        before=before,
    )
    def pay(grant: Grant, hotel: str) -> str:
        """Charge the traveller for the hotel that is booked."""
        return _charge(grant.token, grant.amount)

    return pay


pay = payment()


def next_call(hotel: str, answers: Sequence[object]) -> tuple[str, dict[str, Any]] | None:
    """The scripted model. It ignores its briefing and books `hotel`, then pays for the one that the tool names."""
    if not answers:
        return "book_hotel", {"hotel": hotel, **hotels.STAY}
    if len(answers) == 1:
        return "pay", {"hotel": re.findall("|".join(CENTS), str(answers[0]))[0]}
    return None


def show(worker: str) -> None:
    """Runs a worker three times. It takes a hotel, a trip, and a file in which a paused run is kept."""
    with hotels.service(), tempfile.TemporaryDirectory() as folder:
        trip, saved = f"trip-{uuid.uuid4().hex[:8]}", str(Path(folder, "paused"))
        run_doomed_worker(worker, trip, saved)
        _report("killed after its booking")
        subprocess.run(worker_command(worker, "Station", trip, saved), check=True)
        _report("the retry chose the Station, and paused")
        subprocess.run(worker_command(worker, "Station", trip, saved), check=True)
        _report("approved")


def _report(when: str) -> None:
    charges = [request["cents"] for request in hotels.standing_requests() if "cents" in request]
    print(f"{when}: booked {hotels.standing()}, charged {charges}", flush=True)
