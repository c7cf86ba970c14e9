#!/usr/bin/env python3
"""A charge has a note of 501 characters in its metadata. Stripe refuses it before it looks at the key: docs.stripe.com/error-low-level.
Right: a retry with a shorter note pays. The control starts with a card that is declined, and a note of 500."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from rig import CARD, CONTROL, call, main


def scenario(shop):
    first = (
        {"payment_method": "pm_3ds", "metadata": {"note": "x" * 500}} if CONTROL else {"metadata": {"note": "x" * 501}}
    )
    shop.step("pay", call("charge", 300, request=CARD | first), patience=15)
    again = shop.step("pay", call("charge", 300, request=CARD | {"metadata": {"note": "short"}}), patience=15)
    room = shop.step("room", call("book", 300), patience=3)
    if "error" in again:
        return f"after {len(shop.bank.posts)} equal refusals the retry is stuck, and {'so is' if 'error' in room else 'not'} a booking of another step; {shop.state()}"


main(scenario)
