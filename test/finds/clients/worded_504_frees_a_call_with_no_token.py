#!/usr/bin/env python3
"""A Python tool books at a lookup provider, and never reads its token. The provider acts. Its gateway then answers 504,
which the tool words as "status_code=504" or "booking failed: 504". Or the reply is cut short, and Pydantic or
ElementTree cannot parse it.

Right: a search's miss frees nothing, so the retry does not book again. In the control the tool says "status 504", and
parses with `json`."""

import json
import uuid
from concurrent.futures import ThreadPoolExecutor
from xml.etree import ElementTree

from lib.rig import CONTROL, main
from lib.worker import connect, post

import intentledger as il


def fail(text):
    raise RuntimeError("status 504" if CONTROL else text)


def scenario(rig):
    import pydantic

    class Seat(pydantic.BaseModel):
        id: str

    ledger = connect()
    failures = {
        "status_code": lambda: fail("the airline refused: status_code=504"),
        "colon": lambda: fail("booking failed: 504"),
        "pydantic": lambda: (json.loads if CONTROL else Seat.model_validate_json)('{"id": "S'),
        "xml": lambda: (json.loads if CONTROL else ElementTree.fromstring)("<seat><i"),
    }

    def run(trip):
        def fly(_):
            seat = post("act", trip=trip, purpose="book", amount=200, token=uuid.uuid4().hex)
            return seat if len(rig.shop.made(trip, "book")) > 1 else failures[trip]()

        def work(attempt):
            attempt.perform(
                il.Intent("flight"), fly, provider="air", request="seat", purpose="book", amount=200, currency="usd"
            )

        for patience in 1, 20:
            try:
                ledger.run(trip, "fly", work, patience=patience)
            except il.LedgerError as error:
                print(f"  {trip}: {error!r:.200}")

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(run, failures))
    twice = [trip for trip in failures if len(rig.shop.standing(trip, "book")) > 1]
    return "; ".join(f"{trip}: two seats stand, and {len(rig.listed(trip))} are listed" for trip in twice)


main(scenario)
