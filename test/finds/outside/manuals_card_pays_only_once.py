#!/usr/bin/env python3
"""The manual and examples/travel send a payment_method with no customer. Stripe lets such a card pay once, and refuses a saved card so.
Right: a night can be added, and the room changed. The script gives a customer once both of those do, as the control always does."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from rig import CARD, CONTROL, ROOT, call, main

TOLD = all("customer" in (ROOT / path).read_text() for path in ("docs/stripe.md", "examples/travel/tools.py"))


def scenario(shop):
    card = {"request": CARD if CONTROL or TOLD else {"payment_method": "pm_new"}, "for_room": True}
    shop.must("book", call("book", 300), call("charge", 300, **card))
    answers = {
        "the added night": shop.step("night", call("add", 100, key="night-4")),
        "the new charge": shop.step(
            "change", call("book", 450, if_differs="swap"), call("charge", 450, if_differs="replace", **card)
        ),
    }
    if failed := [what for what, answer in answers.items() if "error" in answer]:
        return f"{' and '.join(failed)} failed; {shop.state()}"


main(scenario)
