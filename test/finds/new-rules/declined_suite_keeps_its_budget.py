"""A trip has a budget of 1,000, and a week of 700. A step replaces that by a suite of 900, is declined, and gives up.
Another step books four of the nights for 400. A third asks for a flight of 250.

Right: the flight is granted, since it fits even beside the whole 700. In the control the declined suite costs 700."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "core" / "lib"))
from plain import CONTROL, gist, intent
from story import FLIGHT, main


def scenario(t):
    t.own_provider()
    t.of_task("SetTask", budgets=dict(card=1000))
    week = intent("lodging", "ann", (1, 8))
    t.step("book", week, 700, budget="card")
    t.begin("upgrade")
    suite = t.grant(week, 700 if CONTROL else 900, differs="REPLACE", budget="card", request="c3VpdGU=")
    t.due(t.act("Fail", token=suite, declined=True), "ok")
    t.act("Release")
    t.step("book again", intent("lodging", "ann", (1, 5)), 400, budget="card")
    t.begin("fly")
    answer = t.claim(FLIGHT, 250, budget="card")
    return gist(answer) != "granted", f"the flight is {answer.get('message', 'granted')}"


main(scenario)
