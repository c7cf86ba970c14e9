"""A room of 300 is sold for 270, and 270 is held for it on the firm's card. The capture is declined, so the step releases the
hold and charges the same 270 to the traveller's own card. Both payments need the room.

Right: the step finishes. The control has no discount."""

from kit import CONTROL, main, shop

FIRM, ANN = ({"intent": shop.PAYMENT | {"subject": payer}} for payer in ("firm", "ann"))


def scenario(rig):
    worker, price = rig.worker("python"), 300 if CONTROL else 270
    rig.shop.declines = lambda call: call["purpose"] == "capture"
    worker.must("trip", "room", shop.book("ritz", 300), shop.card("hold", price, needs=[shop.ROOM], **FIRM))
    calls = [shop.card("capture", price, caught=True, **FIRM), shop.card("release", **FIRM)]
    calls += [shop.card("charge", price, needs=[shop.ROOM], **ANN)]
    if not any(worker.run("trip", "pay", *calls, patience=3)["ok"] for _ in range(3)):
        return f"no attempt finished, with {rig.shop.paid('trip')} paid and {len(rig.listed('trip'))} listed"


main(scenario)
