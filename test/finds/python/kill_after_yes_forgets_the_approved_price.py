#!/usr/bin/env python3
"""A room is paused at 300, and its price rises to 900. The worker that brings the yes is killed before the call. Its retry books at 900.

The control kills no worker."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import time

from desk import CONTROL, ROOM, books, die, main, need, protect, sell
from graphs import ASK, Model, deliver, is_paused
from langchain.agents import create_agent
from langchain.agents.middleware import HumanInTheLoopMiddleware
from langgraph.types import Command

PRICES, DOOMED = {"Harbour": 300}, []


def check_limits():
    time.sleep(1)
    if DOOMED:
        die()


@protect(intent=ROOM, purpose="book", amount=lambda hotel: PRICES[hotel], before=check_limits)
def book(grant, hotel: str) -> str:
    """Book the hotel."""
    return sell(grant, hotel)


def build(saver):
    model = Model(turns=[[("book", {"hotel": "Harbour"})], "That is all."])
    return create_agent(model, [book], middleware=[HumanInTheLoopMiddleware({"book": True})], checkpointer=saver)


def case(task="trip"):
    first = deliver(build, task, ASK, requires=[ROOM])
    need(is_paused(first), f"it did not ask: {first}")
    PRICES["Harbour"] = 900
    yes = Command(resume={key: {"decisions": [{"type": "approve"}]} for key in first[1]})
    if not CONTROL:
        DOOMED.append(True)
        need(
            getattr(deliver(build, task, yes, requires=[ROOM]), "kind", "") == "Killed" and not books(task),
            "it was not killed in time",
        )
        DOOMED.clear()
    print(f"the yes gave {deliver(build, task, yes, requires=[ROOM])}; books {books(task)}")
    return f"a booking that was paused at 300 went as {books(task)}" if books(task) else None


main(case)
