#!/usr/bin/env python3
"""Each price is given in its minor units by ISO 4217. Stripe counts ISK, UGX and MGA otherwise: docs.stripe.com/currencies.
Right: the card pays the price, or the call is refused. The control has USD and JPY."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from cardbank import PLACES
from rig import CONTROL, call, main

PRICES = (
    [("usd", 300, 2), ("jpy", 30_000, 0)] if CONTROL else [("isk", 45_000, 0), ("ugx", 380_000, 0), ("mga", 500_000, 2)]
)


def scenario(shop):
    wrong, task = [], shop.task
    for currency, price, places in PRICES:
        shop.task = f"{task}-{currency}"
        if made := shop.step("pay", call("charge", price * 10**places, currency=currency)).get("ok"):
            taken = shop.bank.payments[made[0]["receipt"]["id"]]["amount_received"] // 10 ** PLACES[currency]
            wrong += [f"{taken:,} {currency} taken for a price of {price:,}"] * (taken != price)
        elif CONTROL:
            wrong.append(f"a charge in {currency} was refused")
    return ", ".join(wrong)


main(scenario)
