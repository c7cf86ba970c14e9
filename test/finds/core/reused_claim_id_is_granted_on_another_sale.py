"""The `claim_id` of a granted refund on Ann's charge comes back for Bob's, with another request. It must be CONFLICT.

In the control it also has another amount."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, encoded, gist, intent
from story import main


def scenario(t):
    for who in "ann", "bob":
        t.step(who, intent("payment", who), 300, "CHARGE")
    t.begin("refund")
    t.grant(intent("payment", "ann"), 20, "REFUND", key="noise", claim_id="1", request=encoded("ann"))
    told = gist(
        t.claim(intent("payment", "bob"), 20 + CONTROL, "REFUND", key="noise", claim_id="1", request=encoded("bob"))
    )
    return told != "CONFLICT", f"it is {told}"


main(scenario)
