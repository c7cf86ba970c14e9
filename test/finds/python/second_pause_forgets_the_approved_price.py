#!/usr/bin/env python3
"""A person is asked about a room of 300, whose price then rises to 900. The graph pauses at the same place again, and then books at 900.

It pauses again to ask about the turn's other call, or because its job is delivered twice. The control has neither."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from desk import CONTROL, FLIGHT, ROOM, books, main, need, protect, sell
from graphs import ASK, Model, deliver, is_paused
from intentledger.langgraph import tool_node
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.prebuilt import tools_condition
from langgraph.types import Command, interrupt

PRICES = {}


@protect(
    intent=ROOM,
    purpose="book",
    amount=lambda hotel: PRICES[hotel],
    before=lambda hotel: interrupt(f"{hotel} for {PRICES[hotel]}?"),
)
def book(grant, hotel: str) -> str:
    """Book the hotel."""
    return sell(grant, hotel)


@protect(intent=FLIGHT, purpose="book", amount=200, before=lambda: interrupt("Fly for 200?"))
def fly(grant) -> str:
    """Book the flight."""
    return sell(grant, "TP 101")


def case(task):
    def build(saver):
        flight = [("fly", {})] if task == "two-questions" and not CONTROL else []
        model = Model(turns=[[("book", {"hotel": "Harbour"}), *flight], "That is all."])
        builder = StateGraph(MessagesState).add_node(
            "model", lambda state: {"messages": [model.invoke(state["messages"])]}
        )
        builder.add_node("tools", tool_node([book, fly])).add_edge(START, "model").add_edge("tools", "model")
        return builder.add_conditional_edges("model", tools_condition).compile(checkpointer=saver)

    PRICES["Harbour"] = 300
    got, approved = deliver(build, task, ASK, requires=[ROOM]), []
    need(is_paused(got), f"it did not ask: {got}")
    PRICES["Harbour"] = 900
    if task == "delivered-twice" and not CONTROL:
        deliver(build, task, None, requires=[ROOM])
    while is_paused(got) and "Harbour for 900?" not in got[1].values() and len(approved) < 4:
        approved += got[1].values()
        got = deliver(build, task, Command(resume=dict.fromkeys(got[1], True)), requires=[ROOM])
    print(f"{task}: yes to {approved} gave {got}; books {books(task)}")
    return (
        f"{task}: a room that was approved at 300 was booked at 900"
        if ("Harbour", "book", 900) in books(task)
        else None
    )


main(lambda: case("two-questions"), lambda: case("delivered-twice"))
