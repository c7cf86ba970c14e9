#!/usr/bin/env python3
"""A room for nights 1 to 3 is moved to nights 2 to 4 by an `add`. The hotel accepts that, and then reports that it has failed, so it
still has nights 1 to 3. A person settles the listing as `kept`, to do without the addition. The ledger must then have nights 1 to 3.

--control has the hotel decline the addition at once."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from rig import CONTROL, Provider, Task, intent, main, need, refusal_of


def nights(first, last):
    return intent("lodging", "ann", (first, last + 1))


def case(cluster):
    hotel, trip, wrong = Provider(cluster, "hotel"), Task(cluster), []
    room = trip.do(hotel, nights(1, 3), "book", 300, exclusive=True)
    step = trip.step()
    moved = step.claim(hotel, nights(2, 4), "add", 10, key="move", of=room, terms={"releasesRest": True}).claim
    if CONTROL:
        cluster.call("Fail", attempt=step.attempt, token=moved.token, declined=True)
        step.finish()
    else:
        step.commit(moved, {"id": "change_1"}, pending=True)
        step.finish()
        trip.report(moved, "ENDED")
        for claim in cluster.call("GetTask", task=trip.name).open:
            cluster.call(
                "Settle",
                findings=[
                    {
                        "task": trip.name,
                        "token": claim.token,
                        "outcome": "OUTCOME_KEPT",
                        "manual": True,
                        "note": "do without it",
                    }
                ],
            )
    need(not trip.listed(), "nothing should be listed")
    if not refusal_of(lambda: trip.step().finish(requires=[nights(4, 4)])):
        wrong.append("a step that requires night 4 finishes, though nobody has booked it")
    if not refusal_of(lambda: trip.step().claim(hotel, nights(1, 1), "book", 100, dry={})):
        wrong.append("the trip may book night 1 a second time")
    if not refusal_of(lambda: Task(cluster).do(hotel, nights(1, 1), "book", 100, exclusive=True)):
        wrong.append("another task is granted the exclusive night 1")
    if refusal := refusal_of(lambda: trip.do(hotel, nights(4, 4), "book", 100)):
        wrong.append(f"booking night 4 is {refusal.why}")
    return wrong


main(case)
