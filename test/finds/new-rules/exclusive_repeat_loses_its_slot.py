"""A room is booked without `exclusive`, and an exclusive call is handed it. Another task then asks for its night 2, in three cases:

failed  an addition, which had moved the nights before that call, is reported as failed
found   a voided addition from before that call turns up, and is adopted
night   the exclusive call is only a repeat of the addition

Right: the other task is CONFLICT. In the control the room was exclusive from the start."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "core" / "lib"))
from plain import CONTROL, gist, intent
from story import main


def try_case(t, case):
    first, moved = (intent("lodging", t.task, nights) for nights in ((1, 4), (2, 5)))
    t.begin("book")
    room = t.make(first, 300, exclusive=CONTROL)
    if case == "found":
        added = t.grant(first, 100, "ADD", key="breakfast")
        t.act("Fail", token=added)
        t.due(t.say(added, "BARRED"), "ok")
        t.due(t.claim(first, 300, exclusive=True), "ok")
        t.due(t.report(added, "CONFIRMED"), "ok")
        t.due(t.resolve(added, "ADOPT"), "ok")
    else:
        move = dict(key="move", of=room, releases_rest=True)
        added = t.make(moved, 100, "ADD", **move)
        t.finish()
        t.begin("confirm")
        if case == "night":
            t.due(t.claim(moved, 100, "ADD", exclusive=True, **move), "ok")
        else:
            t.due(t.claim(moved, 400, "BOOK", "KEEP", exclusive=True), "ok")
            t.due(t.report(added, "ENDED"), "ok")
    time.sleep(1.5)
    other = t.beside("other")
    other.begin("book")
    return gist(other.claim(intent("lodging", t.task, (2, 3)), 100, exclusive=True))


def scenario(t):
    told = {case: try_case(t.beside(case), case) for case in ("failed", "found", "night")}
    return "granted" in told.values(), told


main(scenario)
