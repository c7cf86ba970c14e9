#!/usr/bin/env python3
"""VE6: a room does not fit the budget while a flight is under way. Its caller gives the room up, and the flight then fails.

A late copy of the room's claim arrives. Right: it is not granted, since nobody would make its call.
In the control the flight has been committed when the room is refused, so the refusal is final, and the limit is then raised."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "leads" / "lib"))
from rig import CONTROL, Cluster, Refused, b64, main


def story(lab):
    cluster = Cluster(lab, "a", nodes=1).init().shop()
    cluster.call("Ledger/SetTask", {"task": "trip", "budgets": {"trip": 500}})
    flyer, lodger = cluster.begin("trip", "fly"), cluster.begin("trip", "stay")
    flight = {"attempt": flyer, "token": cluster.claim(flyer, "flight", budget="trip")["claim"]["token"]}
    if CONTROL:
        cluster.call("Ledger/Commit", flight | {"receipt": b64("seat")})

    def room_is_granted():
        try:
            cluster.claim(lodger, claimId="room", seq=1, budget="trip")
        except Refused as refusal:
            print(refusal)
            return False
        return True

    if room_is_granted():
        raise RuntimeError("the room fits at first")
    if CONTROL:
        cluster.call("Ledger/SetTask", {"task": "trip", "budgets": {"trip": 1000}, "settingsVersion": 1})
    else:
        cluster.call("Ledger/Fail", flight | {"declined": True})
    if room_is_granted():
        return "the late copy is granted, and holds the slot and 300 of the budget for a call that nobody makes"


main(story)
