#!/usr/bin/env python3
"""A step holds 500 for a room of 300. An addition of 80, or a refund of 80, is CONFLICT, since nothing is captured yet.
The step catches that, and captures 380, or 220, in place of 300.

Right: the step finishes. The control makes neither the addition nor the refund."""

from kit import CONTROL, in_each, main, shop


def scenario(rig, sdk):
    worker, wrong = rig.worker(sdk), []
    for purpose, total in ("add", 380), ("refund", 220):
        trip, misfits = f"{sdk}-{purpose}", [] if CONTROL else [shop.card(purpose, 80, key="bar", caught=True)]
        hold, capture = shop.card("hold", 500, needs=[shop.ROOM]), shop.card("capture", total, releases_rest=True)
        tries = [worker.run(trip, "pay", shop.book("Harbour", 300), hold, *misfits, capture) for _ in range(3)]
        if not tries[-1]["ok"]:
            wrong.append(f"with the right {rig.shop.paid(trip)} paid, each try is {tries[-1]['error']:.12}")
    return ", and ".join(wrong)


main(in_each(("ts", "go"), scenario))
