"""A claim is granted. Its claim_id comes back as exclusive and with an account, though another task holds those
nights and the account is full. Other terms under one id must be CONFLICT.

The control gives the second claim another amount too."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import plain

ROOM = plain.intent("lodging", "ann", (1, 3))
SHARED = {"accounts": ["card"], "exclusive": True}


def scenario(api):
    api.must("Review/SetAccount", name="card", limit=300, currency="usd")
    api.make(api.begin("other", "book"), ROOM, 300, **SHARED)
    step = api.begin("trip", "book")
    api.grant(step, ROOM, 300, claim_id="call-1")
    again = plain.gist(api.claim(step, ROOM, 301 if plain.CONTROL else 300, claim_id="call-1", **SHARED))
    return again != "CONFLICT", f"the second claim was {again}"


plain.main(scenario)
