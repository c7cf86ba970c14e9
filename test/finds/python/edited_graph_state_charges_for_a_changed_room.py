#!/usr/bin/env python3
"""A graph waits at a breakpoint to charge for a room of 300. The reviewer saves a note with update_state.
The room becomes one of 900, and the resume charges 900.

The control saves no note."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from desk import CONTROL, PAYMENT, Failed, books, listed, main, need, paid, worker
from graphs import ASK, Model, deliver, is_paused, saver
from langchain.agents import AgentState, create_agent
from trip import pay, set_room


class State(AgentState):
    note: str


def build(saver):
    model = Model(turns=[[("pay", {})], "That is all."])
    return create_agent(model, [pay], state_schema=State, checkpointer=saver, interrupt_before=["tools"])


def case(task="trip"):
    set_room(task, "book", "Harbour", 300)
    first = deliver(build, task, ASK, requires=[PAYMENT])
    need(is_paused(first), f"it did not pause: {first}")
    if not CONTROL:
        saved = worker(
            lambda: build(saver(task)).update_state({"configurable": {"thread_id": task}}, {"note": "300 is fine"})
        )
        need(not isinstance(saved, Failed), f"update_state gave {saved}")
    set_room(task, "change", "Palace", 900)
    print(
        f"the resume gave {deliver(build, task, None, requires=[PAYMENT])}; books {books(task)}; listed {listed(task)}"
    )
    return f"{paid(task)} was charged on an approval of 300" if paid(task) else None


main(case)
