"""A person rejects a paused charge of 300. A run then begins with that question as its approval, and claims the charge
outside any turn, for 900. It must not be granted.

In the control it claims the charge in a turn."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, gist
from story import FOR_ROOMS, PAY, ROOM, main


def scenario(t):
    t.step("hotel", ROOM, 300)
    t.begin("pay")
    call = dict(id="c1", claim=t.wish(PAY, 300, "CHARGE", needs=FOR_ROOMS))
    question = t.act("PauseTurn", key="chat", calls=[call])["turn"]
    t.act("Release")
    t.begin("pay", resumes_turn=question)
    t.due(
        t.act("OpenTurn", request_id="no", approval=question, calls=[call | dict(end="TURN_CALL_END_REJECTED")]), "ok"
    )
    t.act("Release")
    t.begin("pay", approval=question)
    within = {}
    if CONTROL:
        turn = t.act("OpenTurn", request_id="yes", approval=question, calls=[call])["turn"]
        within = dict(turn=dict(turn=turn, call="c1"))
    told = gist(t.claim(PAY, 900, "CHARGE", needs=FOR_ROOMS, **within))
    return told == "granted", f"after a no to 300, a charge of 900 is {told}"


main(scenario)
