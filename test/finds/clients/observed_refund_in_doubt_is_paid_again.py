#!/usr/bin/env python3
"""The reply to an observer's refund of 80 is lost. A protected worker retries the step, with the same key.

Right: 80 is refunded, or the sale is listed. The control loses no reply."""

from lib.rig import CONTROL, in_each, main
from lib.shop import ROOM, book, card


def scenario(rig, sdk):
    protected, observer = rig.worker(sdk), rig.worker(sdk, observing=True)
    protected.must(sdk, "book", book("Harbour", 300), card("charge", 300, needs=[ROOM]))
    rig.shop.loses_reply = lambda _: not CONTROL
    observer.run(sdk, "refund", card("refund", 80, key="return-1"))
    observer.stop()
    rig.shop.loses_reply = lambda _: False
    protected.run(sdk, "refund", card("refund", 80, key="return-1"), patience=3)
    if rig.shop.paid(sdk) != 220 and not rig.listed(sdk):
        return f"return-1 was refunded {len(rig.shop.made(sdk, 'refund'))} times, and nothing is listed"


main(in_each(("python", "ts"), scenario))
