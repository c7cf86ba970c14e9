"""Two rooms of 300 fill a budget of 600, and two steps each cancel one for a replacement. One of them gives up, and a third step claims its slot with its
share. That call falls in doubt. The budget now counts that share twice, so the other replacement is OVER_BUDGET, though only 300 of 600 is in use.

In the control the step that gave up is retried, and makes that same call itself."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import plain

ANN, BOB = (dict(kind="lodging", subject=name) for name in ("ann", "bob"))


def scenario(api):
    api.must("SetTask", task="trip", budgets={"card": 600}, gate="GATE_STEP")
    first = api.begin("trip", "book")
    for room in ANN, BOB:
        api.make(first, room, 300, budget="card")
    api.must("Finish", attempt=first)

    def replace(attempt, room):
        return api.claim(attempt, room, 300, budget="card", request="bmV3", if_differs="IF_DIFFERS_REPLACE")

    ann, bob = api.begin("trip", "change-ann"), api.begin("trip", "change-bob")
    for attempt, room in (ann, ANN), (bob, BOB):
        assert replace(attempt, room)["message"].startswith("UNRESOLVED")
        api.cancel_one()
    api.must("Release", attempt=ann)
    again = api.begin("trip", "change-ann" if plain.CONTROL else "rebook-ann")
    api.must("Fail", attempt=again, token=replace(again, ANN)["claim"]["token"])
    answer = replace(bob, BOB)
    assert answer.get("granted") or answer["message"].startswith("OVER_BUDGET"), answer
    return (
        "code" in answer,
        f"Bob's old room has gone, and its replacement at the same price is {answer.get('message', 'granted')}",
    )


plain.main(scenario)
