#!/usr/bin/env python3
"""A TypeScript cancel posts `claim.amended` as JSON to its provider, which undoes all the parts of a sale of 350.

Right: the sale is cancelled. In the control the cancel first copies the array."""

from kit import check, il, main


def scenario(rig):
    answer = rig.ts("parts").expect("cancel")
    check(rig.shop.made("trip", "add") and rig.shop.paid("trip") == 0, "the bank has not undone the sale")
    if recorded := sum(entry.paid for entry in il.Ledger().entries("trip")):
        return f"the bank has 0, the ledger {recorded}, and {len(rig.listed('trip'))} listed: {answer.get('error')}"


main(scenario)
