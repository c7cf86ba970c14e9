"""A step's Visa is declined, so it charges an Amex, and later fails. The second attempt is told of the decline, and fails before
it comes to the Amex. The third makes both calls, and the Visa is still declined.

Right: the Amex is charged once. In the control the second attempt fails after both calls."""

from kit import CONTROL, FAIL, main, shop


def scenario(rig):
    worker = rig.worker("python")
    rig.shop.declines = lambda call: call["what"] == "visa"
    visa, amex = (shop.card("charge", 300, what=card, if_differs="replace") for card in ("visa", "amex"))
    calls = [visa | {"caught": True}, amex]
    worker.run("trip", "pay", *calls, FAIL)
    worker.run("trip", "pay", *calls[: 2 if CONTROL else 1], FAIL)
    worker.must("trip", "pay", *calls)
    if (charges := len(rig.shop.made("trip", "charge"))) != 1:
        return f"the Amex was charged {charges} times, and refunded in between"


main(scenario)
