"""K901: a task has GATE_STEP, and a budget of 300. A room of 100 is replaced by one of 200. While it is being cancelled, another step books 150.

Right: either the other step is refused, or the old room is never cancelled. In the control the other step books 100."""

import sys
from pathlib import Path

sys.path += [str(Path(__file__).resolve().parents[2] / "checks" / folder) for folder in ("blackbox", "trips")]
from plain import CONTROL, encoded, gist, intent, main


def scenario(api):
    api.must("SetTask", task="trip", budgets={"card": 300}, gate="GATE_STEP")
    hotel, flight = api.begin("trip", "hotel"), api.begin("trip", "flight")
    api.make(hotel, intent("lodging"), 100, budget="card", request=encoded("Inn"))
    dearer = dict(budget="card", request=encoded("Ritz"), if_differs="IF_DIFFERS_REPLACE", claim_id="ritz")
    assert gist(api.claim(hotel, intent("lodging"), 200, **dearer)) == "UNRESOLVED"
    other = gist(api.claim(flight, intent("flight"), 100 if CONTROL else 150, budget="card"))
    api.settle(api.chore(), "CANCELLED")
    new = gist(api.claim(hotel, intent("lodging"), 200, **dearer))
    return new != "granted", f"the old room was cancelled, the flight was {other}, and the new room {new}"


main(scenario)
