#!/usr/bin/env python3
"""An observer books one room of 300 for the party. Its charge needs lodging for Ann and for Bob, and pays the total.

Right: 300 is paid. The control is a protected worker."""

from lib.rig import CONTROL, SDKS, in_each, main
from lib.shop import ROOM, book, card


def scenario(rig, sdk):
    needs = [ROOM | {"subject": guest} for guest in ("ann", "bob")]
    rig.worker(sdk, observing=not CONTROL).must(sdk, "book", book("Harbour", 300), card("charge", "total", needs=needs))
    if rig.shop.paid(sdk) != 300:
        return f"{rig.shop.paid(sdk)} is paid for a room of 300"


main(in_each(SDKS, scenario))
