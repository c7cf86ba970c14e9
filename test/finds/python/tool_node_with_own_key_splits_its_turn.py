#!/usr/bin/env python3
"""A model asks to change the room and to pay, in one message, and the change is malformed. A ToolNode with a messages_key of its own still charges.

The control keeps the conversation under "messages"."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from typing import Annotated, TypedDict

from desk import CONTROL, PAYMENT, books, listed, main, need, paid
from graphs import Model, deliver
from langgraph.graph import START, StateGraph, add_messages
from langgraph.prebuilt import ToolNode, tools_condition
from trip import book, pay, set_room

KEY = "messages" if CONTROL else "chat"


def build(saver):
    model = Model(turns=[[("book", {"hotel": "Station", "price": "cheap"}), ("pay", {})], "That did not work."])
    builder = StateGraph(TypedDict("State", {KEY: Annotated[list, add_messages]}))
    builder.add_node("model", lambda state: {KEY: [model.invoke(state[KEY])]}).add_node(
        "tools", ToolNode([book, pay], messages_key=KEY)
    )
    builder.add_edge(START, "model").add_conditional_edges("model", lambda state: tools_condition(state, KEY))
    return builder.add_edge("tools", "model").compile(checkpointer=saver)


def case(task="trip"):
    set_room(task, "book", "Palace", 900)
    got = deliver(
        build,
        task,
        {KEY: [("user", "Move me to the Station, and pay.")]},
        requires=[PAYMENT],
        result=lambda state: state[KEY][-1].content,
    )
    print(f"the run gave {got}; books {books(task)}; listed {listed(task)}")
    need(paid(task) or getattr(got, "kind", "") in ("Unmet", "Invalid"), f"the run gave {got}")
    return f"{paid(task)} was charged beside a malformed call of its turn" if paid(task) else None


main(case)
