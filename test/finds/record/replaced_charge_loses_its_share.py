"""A trip drops its paid room, books a flight, and replaces the charge of 300 with one of 300 for the flight. Once the old charge is refunded, another
task takes the card's share, or another step takes the budget's. The new charge is then OVER_BUDGET, the flight is unpaid, and nothing is listed.

The control keeps the room, so the old charge is not unfounded when it is replaced."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import plain

ROOM, FLIGHT, BILL, OTHER = (dict(kind=kind, subject="ann") for kind in ("lodging", "flight", "payment", "car"))


def trip(api, task, rival_task, **limit):
    api.must("SetTask", task=task, budgets={"card": 300})
    first = api.begin(task, "book")
    room = api.make(first, ROOM, 300)
    api.make(first, BILL, 300, "CHARGE", needs=[dict(intent=ROOM)], **limit)
    api.must("Finish", attempt=first)

    change = api.begin(task, "change")
    if not plain.CONTROL:
        api.ask("Resolve", attempt=change, token=room, resolution="RESOLUTION_CANCEL")
        api.cancel_one()
    api.make(change, FLIGHT, 300)

    def replace():
        return api.claim(
            change,
            BILL,
            300,
            "CHARGE",
            needs=[dict(intent=FLIGHT)],
            request="Zmx5",
            if_differs="IF_DIFFERS_REPLACE",
            **limit,
        )

    assert replace()["message"].startswith("UNRESOLVED")
    api.cancel_one()
    api.used("card")  # Gives the account a moment.
    rival = api.begin(rival_task, "rival")
    taken = api.claim(rival, OTHER, 300, **limit)
    if taken.get("granted"):
        api.must("Commit", attempt=rival, token=taken["claim"]["token"], receipt="b2s=", finish=True)
    answer = replace()
    if answer.get("granted"):
        api.must("Commit", attempt=change, token=answer["claim"]["token"], receipt="b2s=")
    api.must("Release", attempt=change)
    listed = [(c["intent"]["kind"], c.get("looseEnds")) for c in api.must("GetTask", task=task).get("open", ())]
    print(
        f"{limit}: the rival is {taken.get('message', 'granted')}; the new charge is {answer.get('message', 'granted')}; listed: {listed}"
    )
    return bool(taken.get("granted") or not answer.get("granted"))


def scenario(api):
    api.must("Review/SetAccount", name="card", limit=300, currency="usd")
    account, budget = (
        trip(api, "trip-1", "another-trip", accounts=["card"]),
        trip(api, "trip-2", "trip-2", budget="card"),
    )
    return account or budget, f"the replacement lost its share of the account: {account}; of the budget: {budget}"


plain.main(scenario)
