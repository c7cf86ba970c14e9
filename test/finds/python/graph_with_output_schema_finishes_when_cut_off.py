#!/usr/bin/env python3
"""A model books, and is cut off at its token limit before it pays. A graph with an output schema finishes the step with the half answer.

The control has no output schema."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from typing import TypedDict

from desk import CONTROL, books, listed, main, need
from graphs import ASK, Model, deliver, is_done
from langchain.agents import create_agent
from langchain_core.messages import AIMessage
from langgraph.graph import START, MessagesState, StateGraph
from trip import book, pay


class Output(TypedDict):
    answer: str


class State(MessagesState):
    answer: str


def build(saver):
    half = AIMessage("The room is booked, and now I will ch", response_metadata={"finish_reason": "length"})
    builder = StateGraph(State) if CONTROL else StateGraph(State, output_schema=Output)
    builder.add_node(
        "agent", create_agent(Model(turns=[[("book", {"hotel": "Harbour", "price": 300})], half]), [book, pay])
    )
    builder.add_node("reply", lambda state: {"answer": state["messages"][-1].content})
    return builder.add_edge(START, "agent").add_edge("agent", "reply").compile(checkpointer=saver)


def case(task="trip"):
    got = deliver(build, task, ASK, result=lambda state: state["answer"])
    print(f"the run gave {got}; books {books(task)}; listed {listed(task)}")
    need(is_done(got) or got.kind in ("Unmet", "Invalid"), f"the run gave {got}")
    return "the step finished although its model was cut off, and the room is unpaid" if is_done(got) else None


main(case)
