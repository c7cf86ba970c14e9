#!/usr/bin/env python3
"""A person approves a charge of 300, but the room has become one of 900. A graph with retries then charges 900.

The control leaves the retries out."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from desk import CONTROL, PAYMENT, ROOM, books, il, listed, main, need, paid, protect, sell, worker
from graphs import ASK, deliver, is_paused
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.types import Command, RetryPolicy, interrupt


@protect(intent=ROOM, purpose="book", amount=lambda price: price, if_differs="keep_or_swap")
def book(grant, hotel, price):
    return sell(grant, hotel)


def ask():
    return interrupt(f"Charge {il.Ledger().standing(il.Attempt.current().task).totals['lodging']}?")


@protect(intent=PAYMENT, purpose="charge", needs=[ROOM], amount=il.total, before=ask)
def pay(grant):
    return sell(grant, "card")


def case(task):
    def build(saver):
        policy = RetryPolicy() if task == "retry_policy" and not CONTROL else None
        builder = StateGraph(MessagesState).add_node(
            "pay", lambda _: {"messages": [("ai", pay())]}, retry_policy=policy
        )
        graph = builder.add_edge(START, "pay").compile(checkpointer=saver)
        return graph.with_retry() if task == "with_retry" and not CONTROL else graph

    worker(lambda: il.Ledger().step(task, "book").call(book, "Harbour", 300))
    first = deliver(build, task, ASK, requires=[PAYMENT])
    need(is_paused(first) and list(first[1].values()) == ["Charge 300?"], f"it did not ask: {first}")
    worker(lambda: il.Ledger().step(task, "change").call(book, "Palace", 900))
    need(books(task) == [("Palace", "book", 900)], "the room was not changed")
    got = deliver(build, task, Command(resume=dict.fromkeys(first[1], True)), requires=[PAYMENT])
    print(f"{task}: the yes to 'Charge 300?' gave {got}; books {books(task)}; listed {listed(task)}")
    return f"{task}: {paid(task)} was charged on an approval of 300" if paid(task) else None


main(lambda: case("retry_policy"), lambda: case("with_retry"))
