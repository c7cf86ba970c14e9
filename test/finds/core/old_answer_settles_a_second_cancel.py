"""A worker refunds a charge, and pauses before it says so. A second worker is given the chore, and answers. The bank
reports that the refund failed, and a step cancels again. The first worker's old answer must not end that
cancellation.

In the control the first worker never wakes."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import plain


def scenario(api):
    pay = api.begin("trip", "pay")
    charge = api.make(pay, plain.intent("payment"), 300, "CHARGE")
    api.must("Finish", attempt=pay)
    refund = api.begin("trip", "refund")
    api.resolve(refund, charge, "CANCEL")
    paused = api.chore()
    api.settle(api.chore(), "CANCELLED")
    api.must("Finish", attempt=refund)
    api.must("Report", token=charge, outcome="REPORT_UNDO_FAILED")
    bank = 300
    again = api.begin("trip", "refund-again")
    api.resolve(again, charge, "CANCEL")
    if not plain.CONTROL:
        api.settle(paused, "CANCELLED")
    time.sleep(1)
    if chore := api.chore(6):
        bank = 0
        api.settle(chore, "CANCELLED")
    told = plain.gist(api.resolve(again, charge, "CANCEL")), plain.gist(api.ask("Finish", attempt=again))
    paid, listed = api.paid("trip"), api.listed("trip")
    return (
        paid != bank and not listed,
        f"the bank has {bank} and the ledger {paid}; the step was told {told}; listed: {listed}",
    )


plain.main(scenario)
