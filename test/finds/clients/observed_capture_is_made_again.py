#!/usr/bin/env python3
"""An observer holds 700, books a room of 300 and captures it, as in docs/sdk.md. A protected worker retries the step.

Right: 300 is paid. The control gives the capture a key."""

from lib.rig import CONTROL, in_each, main
from lib.shop import ROOM, book, card


def scenario(rig, sdk):
    capture = card("capture", "total", needs=[ROOM], **({"key": "all"} if CONTROL else {}))
    calls = card("hold", 700), book("Harbour", 300), capture
    observer = rig.worker(sdk, observing=True)
    observer.run(sdk, "book", *calls)
    observer.stop()
    retry = rig.worker(sdk).run(sdk, "book", *calls)
    if rig.shop.paid(sdk) != 300 or not retry["ok"]:
        return f"{rig.shop.paid(sdk)} is paid for a room of 300, and {len(rig.listed(sdk))} claims are listed"


main(in_each(("python", "ts"), scenario))
