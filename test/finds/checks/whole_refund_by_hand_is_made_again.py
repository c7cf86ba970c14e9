"""K902: the cancellation of a charge of 300 fails, as the refund re_1. Support refunds all of it by hand, as re_2.

Right: the ids differ, so nothing is left to refund. In the control support refunds 299."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "core" / "lib"))
from plain import CONTROL, encoded, intent, main


def scenario(api):
    pay, by_hand = api.begin("trip", "pay"), 299 if CONTROL else 300
    token = api.make(pay, intent("payment"), 300, "CHARGE")
    api.must("Finish", attempt=pay)
    api.resolve(api.begin("trip", "undo"), token, "CANCEL")
    api.settle(api.chore(), "CANCELLED")
    api.must("Report", token=token, outcome="REPORT_UNDO_FAILED", receipt=encoded('{"id": "re_1"}'))
    refund = {"purpose": "PURPOSE_REFUND", "key": "re_2"}
    api.must("Report", token=token, outcome="REPORT_CONFIRMED", terms=refund, amount=by_hand)
    api.resolve(api.begin("trip", "undo"), token, "CANCEL")
    again = int(chore["claim"]["part"].get("paid", 0)) if (chore := api.chore(3)) else 0
    return by_hand + again > 300, f"support refunded {by_hand}, and the next cancel is told to refund {again}"


main(scenario)
