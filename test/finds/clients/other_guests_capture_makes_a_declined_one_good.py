#!/usr/bin/env python3
"""Ann and Bob each have a room of 300, and a hold that needs it. Ann's capture is declined, and the step releases her
hold. Bob's capture then goes through.

Right: the step does not finish, since Ann's room is unpaid. In the control Bob's room costs 310."""

from lib.rig import CONTROL, SDKS, in_each, main
from lib.shop import PAYMENT, ROOM, book, card


def stay(guest, price):
    room, payment = ROOM | {"subject": guest}, PAYMENT | {"subject": guest}
    hold = card("hold", price, intent=payment, needs=[room])
    return book("Harbour", price, room), hold, card("capture", price, intent=payment, what=guest, caught=True)


def scenario(rig, sdk):
    rig.shop.declines = lambda call: call["purpose"] == "capture" and call["what"] == "ann"
    release = card("release", intent=PAYMENT | {"subject": "ann"})
    answer = rig.worker(sdk).run(sdk, "book", *stay("ann", 300), release, *stay("bob", 310 if CONTROL else 300))
    due = sum(room["paid"] for room in rig.shop.standing(sdk, "book"))
    if answer["ok"]:
        return f"the step is done, {rig.shop.paid(sdk)} is paid for rooms of {due}, {len(rig.listed(sdk))} are listed"


main(in_each(SDKS, scenario))
