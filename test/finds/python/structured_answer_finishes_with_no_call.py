#!/usr/bin/env python3
"""An agent with a response_format says booked=True, and makes no call. Its step has no requires, and finishes.

The control has the model say so in words."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from desk import CONTROL, books, main, need
from graphs import ASK, Model, deliver, is_done
from langchain.agents import create_agent
from pydantic import BaseModel
from trip import book


class Outcome(BaseModel):
    booked: bool


def build(saver):
    if CONTROL:
        return create_agent(Model(turns=["It is booked."]), [book], checkpointer=saver)
    return create_agent(
        Model(turns=[[("Outcome", {"booked": True})]]), [book], response_format=Outcome, checkpointer=saver
    )


def case(task="trip"):
    got = deliver(build, task, ASK)
    print(f"the run gave {got}; books {books(task)}")
    need(is_done(got) or got.kind == "Unmet", f"the run gave {got}")
    return "the step finished as booked, and nothing was" if is_done(got) else None


main(case)
