#!/usr/bin/env python3
"""A refund waits for its approval, and the traveller asks something else in the same chat, as a step of its own.
The yes then finishes the refund's step with the other step's answer. Nothing is refunded, and nothing is listed.

The control has no other question."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from desk import CONTROL, PAYMENT, books, listed, main, need, paid, protect, sell
from graphs import ASK, Model, deliver, is_done, is_paused
from langchain.agents import create_agent
from langchain.agents.middleware import HumanInTheLoopMiddleware
from langgraph.types import Command
from trip import book, pay, run


@protect(intent=PAYMENT, purpose="refund", key=lambda case: case, amount=lambda cents: cents)
def refund(grant, case: str, cents: int) -> str:
    """Give money back."""
    return sell(grant, "card")


def answer(messages):
    return (
        "Check-in is at three."
        if "check-in" in messages[-1].content
        else [("refund", {"case": "complaint-7", "cents": 80})]
    )


def build(saver):
    model = Model(turns=[answer, "You have 80 back."])
    return create_agent(model, [refund], middleware=[HumanInTheLoopMiddleware({"refund": True})], checkpointer=saver)


def case(task="trip"):
    run(task, "book", lambda _: [book("Harbour", 300), pay()])
    first = deliver(build, task, ASK, step="refund", requires=[PAYMENT])
    need(is_paused(first) and paid(task) == 300, f"it did not ask: {first}")
    if not CONTROL:
        print(
            "the question gave",
            deliver(build, task, {"messages": [("user", "When is check-in?")]}, step="question", requires=[]),
        )
    got = deliver(
        build,
        task,
        Command(resume={key: {"decisions": [{"type": "approve"}]} for key in first[1]}),
        step="refund",
        requires=[PAYMENT],
    )
    print(f"the yes gave {got}; books {books(task)}; listed {listed(task)}")
    return (
        f"the refund's step finished with {got[1]!r}, and nothing was refunded"
        if is_done(got) and paid(task) != 220
        else None
    )


main(case)
