#!/usr/bin/env python3
"""A step catches a follow-up's CONFLICT, and then makes a call that moves none of that money.

    night:    an `add` of 100 to a hold, and then the hold's capture
    flight:   an `add` of -400 to a charge of 300, and then a repeat of that charge
    repeat:   a refund of 400 from a capture of 300, and then a repeat of that capture
    goodwill: a refund of 80 from a hold, and then the hold's capture

Right: the step is UNMET, as it is in Python. The control leaves out the second call."""

from lib.rig import CONTROL, SDKS, in_each, main
from lib.shop import card

HOLD, CHARGE, CAPTURE = card("hold", 500), card("charge", 300), card("capture", 300, releases_rest=True)
TRIPS = {
    "night": ([HOLD], card("add", 100, key="k"), CAPTURE),
    "flight": ([CHARGE], card("add", -400, key="k"), CHARGE),
    "repeat": ([HOLD, CAPTURE], card("refund", 400, key="k"), CAPTURE),
    "goodwill": ([HOLD], card("refund", 80, key="k"), CAPTURE),
}


def scenario(rig, sdk):
    worker, done = rig.worker(sdk), []
    for name, (earlier, misfit, then) in TRIPS.items():
        worker.must(trip := f"{sdk}-{name}", "pay", *earlier)
        if worker.run(trip, "change", misfit | {"caught": True}, *([] if CONTROL else [then]))["ok"]:
            done.append(f"{name} is done with {rig.shop.paid(trip)} paid and {len(rig.listed(trip))} listed")
    return ", ".join(done)


main(in_each(SDKS, scenario))
