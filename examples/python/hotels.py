"""Two hotel providers for the examples: `wayfarer providers`, which outlives the workers that get killed."""

import json
import os
import signal
import subprocess
import urllib.error
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from intentledger import Claim, Declined, Finding, Grant, Intent, Provider, checks, nights, protect

# The Harbour's own service can bar a token. The Station is sold by an agency that can only be searched.
PROVIDER_OF = {"Harbour": "fencing", "Station": "lookup"}
STAY = {"check_in": "2030-05-03", "check_out": "2030-05-06"}

_http = urllib.request.build_opener(urllib.request.ProxyHandler({}))


@contextmanager
def service() -> Iterator[None]:
    """Starts the providers, with no bookings, for this process and its children."""
    command = [os.environ.get("WAYFARER", "bin/wayfarer"), "providers"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            os.environ["HOTELS_URL"] = process.stdout.readline().strip()
            yield
        finally:
            process.terminate()


def ask(path: str, body: object = None) -> Any:
    data = None if body is None else json.dumps(body).encode()
    with _http.open(os.environ["HOTELS_URL"] + path, data, timeout=10) as response:
        return json.load(response)


def standing_requests() -> list[dict[str, Any]]:
    """The requests whose effects stand, by the providers' own records."""
    return [e["request"] for e in ask("/records")["effects"] or () if e["standing"]]


def standing() -> list[str]:
    """The hotels with a booking."""
    return [request["hotel"] for request in standing_requests() if "hotel" in request]


def book(reference: str, hotel: str, check_in: str, check_out: str) -> dict[str, str]:
    """Calls the provider. With DIE_AFTER_BOOKING set, the process is killed before it can tell anyone."""
    request = {"hotel": hotel, "check_in": check_in, "check_out": check_out}
    try:
        booking = ask(f"/providers/{PROVIDER_OF[hotel]}/call", {"token": reference, "request": request})
    except urllib.error.HTTPError as e:
        # A 409 holds for every send under the token. A 429 may answer a second send after a first that acted.
        if e.code == 409:
            raise Declined("the hotel turned the booking down") from e
        raise
    if os.environ.get("DIE_AFTER_BOOKING"):
        os.kill(os.getpid(), signal.SIGKILL)
    return {"hotel": hotel, "id": booking["id"]}


def _find(claim: Claim) -> dict[str, str] | None:
    found = ask(f"/providers/{claim.provider}/check", {"tokens": [claim.token]})["results"][0]
    return {"hotel": claim.request["hotel"], "id": found["ids"][0]} if found["outcome"] == "exists" else None


def _cancel(claim: Claim) -> Finding:
    ask(f"/providers/{claim.provider}/cancel", {"id": claim.receipt["id"]})
    return Finding("cancelled")


PROVIDERS = [
    Provider("fencing", check=checks.fencing(_find), cancel=_cancel),
    Provider("lookup", check=checks.lookup(_find), cancel=_cancel, late_call_bound=30, needs_token=True),
]


@protect(
    provider=lambda hotel: PROVIDER_OF[hotel],
    intent=lambda check_in, check_out: Intent("lodging", span=nights(check_in, check_out)),
    if_differs="keep",
)
def book_hotel(grant: Grant, hotel: str, check_in: str, check_out: str) -> dict[str, str]:
    """Book a room at the Harbour or the Station. Dates are like 2030-05-03."""
    return book(grant.token, hotel, check_in, check_out)
