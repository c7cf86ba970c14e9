"""A retry inherits a room of 300. Its turn books a flight of 200, and charges 300 with no needs. It must be made whole
or not at all.

In the control the retry has adopted the room."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, gist
from story import FLIGHT, PAY, ROOM, main, token


def scenario(t):
    t.begin("trip")
    room = t.make(ROOM, 300)
    t.begin("trip")
    if CONTROL:
        t.due(t.resolve(room, "ADOPT"), "ok")
    wishes = t.wish(FLIGHT, 200), t.wish(PAY, 300, "CHARGE")
    calls = [dict(id=str(n), claim=wish) for n, wish in enumerate(wishes)]
    opened, told = t.due(t.act("OpenTurn", request_id="1", calls=calls), "ok"), []
    for call in calls if opened.get("passes") else ():
        answer = t.act("Claim", turn=dict(turn=opened["turn"], call=call["id"]), **call["claim"])
        told.append(gist(answer))
        if answer.get("granted"):
            t.commit(token(answer))
    return set(told) - {"granted"}, f"the turn passes: {opened.get('passes', False)}; its calls were {told}"


main(scenario)
