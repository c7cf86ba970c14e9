#!/usr/bin/env python3
"""A TypeScript cancel undoes only the part that it is given, and never uses `amended`. It logs its claim as JSON.
It is asked to cancel a charge of 300 with an `add` of 100.

Right: the sale is listed, since 300 stays paid. The control logs nothing."""

from lib.rig import main


def scenario(rig):
    rig.ts("plain", "logged_cancel").answer("ended", 15)
    if (paid := rig.shop.paid("trip")) and not rig.listed("trip"):
        return f"the sale counts as cancelled with {paid} still paid, and nothing is listed"


main(scenario)
