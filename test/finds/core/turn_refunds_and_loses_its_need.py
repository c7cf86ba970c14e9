"""A turn refunds 80 of a room, and then repeats the charge that needs that room by its token. It must be made whole or
not at all.

In the control the charge is new."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, gist
from story import PAY, ROOM, main, token


def scenario(t):
    room = t.step("hotel", ROOM, 300)
    needs = [dict(token=room)]
    if not CONTROL:
        t.step("pay", PAY, 300, "CHARGE", needs=needs)
    t.begin("change")
    wishes = t.wish(ROOM, 80, "REFUND", key="noise"), t.wish(PAY, 300, "CHARGE", "REPLACE", needs=needs)
    calls = [dict(id=str(n), claim=wish) for n, wish in enumerate(wishes)]
    opened, told = t.due(t.act("OpenTurn", request_id="1", calls=calls), "ok"), []
    for call in calls if opened.get("passes") else ():
        answer = t.act("Claim", turn=dict(turn=opened["turn"], call=call["id"]), **call["claim"])
        told.append(gist(answer))
        if answer.get("granted"):
            t.commit(token(answer))
    return set(told) - {"granted"}, f"the turn passes: {opened.get('passes', False)}; its calls were {told}"


main(scenario)
