"""C704. The cancellation of a charge of 300 has failed. Support refunds 80 and 30 by hand, and the 80 fail, by an event with no
amount. With --early there is only the 80, and its failure comes first. A step cancels again.

Right: that cancellation is told what the bank has. In the control the failure has its amount."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, encoded, gist
from story import PAY, main

EARLY = "--early" in sys.argv


def scenario(t):
    t.own_provider()
    charge = t.step("pay", PAY, 300, "CHARGE")
    t.begin("cancel")
    t.cancel(charge)
    t.finish()
    t.due(t.report(charge, "UNDO_FAILED", receipt=encoded('{"id":"re_0"}')), "ok")
    made, failed = ("CONFIRMED", "re_1", 80), ("ENDED", "re_1", 80 if CONTROL else None)
    events = [failed, made] if EARLY else [made, ("CONFIRMED", "re_2", 30), failed]
    for event in events:
        outcome, key, amount = event
        if gist(t.report(charge, outcome, "REFUND", key, amount=amount)) != "ok" and len(events) < 9:
            events.append(event)
    t.begin("cancel again")
    t.cancel(charge)
    told, due = int(t.last_chore["claim"]["part"].get("paid", 0)), 300 if EARLY else 270
    return told != due, f"the bank had {due}, and the cancellation was told {told}; listed: {t.listed()}"


main(scenario)
