"""A step books a room of 300 and holds that on the firm's card, with no needs. Another step books a flight, which is to be
paid later. The capture is declined, so a third step releases the hold and charges the traveller's own card the whole 300.

Right: that step finishes. In the control the flight is booked before the hold."""

from kit import CONTROL, main, shop

FIRM, ANN = ({"intent": shop.PAYMENT | {"subject": payer}} for payer in ("firm", "ann"))


def scenario(rig):
    worker = rig.worker("python")
    rig.shop.declines = lambda call: call["purpose"] == "capture"
    steps = [
        ("room", shop.book("ritz", 300), shop.card("hold", 300, **FIRM)),
        ("fly", shop.book("ba", 200, shop.FLIGHT)),
    ]
    for step in reversed(steps) if CONTROL else steps:
        worker.must("trip", *step)
    calls = [
        shop.card("capture", 300, caught=True, **FIRM),
        shop.card("release", **FIRM),
        shop.card("charge", 300, **ANN),
    ]
    if not any(worker.run("trip", "pay-room", *calls, patience=3)["ok"] for _ in range(3)):
        return f"no attempt finished, with {rig.shop.paid('trip')} paid and {len(rig.listed('trip'))} listed"


main(scenario)
