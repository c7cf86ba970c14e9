"""A person approves a flight of 300. Its tool names 900 in a Mark before its call, in four cases:

plain     the question was about a plain tool, with 300 among its arguments
fallback  the flight is declined, and another of 250 is claimed with no guard
group     it is the second claim of an approved call's group
turn      only the OpenTurn names the approval

Right: each Mark is STALE. In the control the 900 is claimed, which is."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "core" / "lib"))
from plain import CONTROL, encoded, gist
from story import FLIGHT, ROOM, main, token


def try_case(t, case):
    t.begin("book")
    flight, room = t.wish(FLIGHT, 300), t.wish(ROOM, 100)
    calls = [dict(id="buy", claim=claim) for claim in [room] * (case == "group") + [flight]]
    asked = dict(plain=[dict(id="buy", wording="buy 300", shown=[300])], fallback=[dict(claim=flight)]).get(case, calls)
    yes = t.act("PauseTurn", key="go", calls=asked)["turn"]
    t.act("Release")
    t.begin("book", **dict(turn={}, fallback=dict(approval=yes)).get(case, dict(resumes_turn=yes)))
    if case == "fallback":
        t.act("Fail", token=token(t.act("Claim", **flight, guard="GUARD_PASSED")), declined=True)
        flight, ref = t.wish(FLIGHT, 250, request=encoded("other")), {}
    else:
        opened = t.act("OpenTurn", request_id="1", approval=yes, calls=[dict(id="buy")] if case == "plain" else calls)
        ref = dict(turn=dict(turn=opened["turn"], call="buy"))
    flight |= dict(attempt=t.attempt, amount=900 if CONTROL else flight["amount"])
    if case == "group":
        answer = t.ask("ClaimAll", claims=[room | ref | dict(attempt=t.attempt), flight])
        answer = answer.get("claims", [answer])[-1]
    else:
        answer = t.ask("Claim", **flight | ref)
    return gist(t.act("Mark", token=token(answer), amount=900, seq=1) if answer.get("granted") else answer)


def scenario(t):
    told = {case: try_case(t.beside(case), case) for case in ("plain", "fallback", "group", "turn")}
    return set(told.values()) != {"STALE"}, told


main(scenario)
