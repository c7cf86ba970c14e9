"""The cancellation of a charge has failed. A new attempt may cancel it again, also in a turn.

In the control it asks with no turn."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL
from story import FLIGHT, PAY, main


def scenario(t):
    charge = t.step("pay", PAY, 300, "CHARGE")
    t.begin("call-off")
    t.cancel(charge)
    t.report(charge, "UNDO_FAILED")
    t.begin("call-off")
    if CONTROL:
        t.cancel(charge)
        return False, "it is cancelled"
    opened = t.act(
        "OpenTurn", request_id="turn", calls=[dict(id="0", cancel=charge), dict(id="1", claim=t.wish(FLIGHT, 1))]
    )
    return not opened.get("passes"), f"the cancel is {opened['verdicts'][0].get('message', 'let through')}"


main(scenario)
