"""A guard asks whether to give 600 back, by an addition of -600. The run with the yes chooses again, and claims a guarded flight
of 500, or else adds 500 under the approved key. In a third task a person rejects an addition of -20, and 500 is added under its key.

Right: none is granted. In the control the three amounts are 700, 700 and -20."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "core" / "lib"))
from plain import CONTROL, gist
from story import FLIGHT, PAY, main


def try_case(t, case):
    t.step("pay", PAY, 1000, "CHARGE")
    t.begin("change")
    call = dict(claim=t.wish(PAY, -20 if case == "no" else -600, "ADD", key="k")) | (
        dict(id="c") if case == "no" else {}
    )
    asked = t.act("PauseTurn", key="go", calls=[call])["turn"]
    t.act("Release")
    t.begin("change", **{"resumes_turn" if case == "no" else "approval": asked})
    if case == "no":
        t.act("OpenTurn", request_id="1", approval=asked, calls=[call | dict(end="TURN_CALL_END_REJECTED")])
        return gist(t.claim(PAY, -20 if CONTROL else 500, "ADD", key="k"))
    amount = 700 if CONTROL else 500
    if case == "flight":
        return gist(t.claim(FLIGHT, amount, guard="GUARD_PASSED"))
    return gist(t.claim(PAY, amount, "ADD", key="k", guard="GUARD_ASKED_NOBODY"))


def scenario(t):
    told = {case: try_case(t.beside(case), case) for case in ("flight", "add", "no")}
    return "granted" in told.values(), told


main(scenario)
