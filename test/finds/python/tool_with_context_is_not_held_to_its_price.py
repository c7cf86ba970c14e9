#!/usr/bin/env python3
"""A booking is paused at 300, and its price rises to 900. If the tool takes its traveller from the run's context or state, the yes books at 900.

The control names the traveller with a constant."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from typing import Annotated

from desk import CONTROL, ROOM, books, il, main, need, protect, sell
from graphs import ASK, Model, deliver
from langchain.agents import AgentState, create_agent
from langchain.agents.middleware import HumanInTheLoopMiddleware
from langgraph.prebuilt import InjectedState
from langgraph.types import Command
from runs import OpenAI, Pydantic, is_paused

PRICES = {}


def booking(intent):
    return protect(
        intent=il.Intent("lodging", "t-17") if CONTROL else intent,
        purpose="book",
        amount=lambda hotel: PRICES[hotel],
        request=lambda hotel: hotel,
    )


def judge(task, ask, approve):
    PRICES["Harbour"] = 300
    first = ask()
    need(is_paused(first), f"{task} did not ask: {first}")
    PRICES["Harbour"] = 900
    print(f"{task}: the yes gave {approve(first[1])}; books {books(task)}")
    return f"{task}: a booking that was paused at 300 went as {books(task)}" if books(task) else None


TURNS = [[("book", {"hotel": "Harbour"})], "That is all."]


def with_context(framework):
    @booking(lambda ctx: il.Intent("lodging", framework.job_of(ctx)["traveller"]))
    def book(grant, ctx: framework.Context, hotel: str) -> str:
        """Book the hotel."""
        return sell(grant, hotel)

    def job(*saved):
        options = {"requires": [ROOM], framework.context_option: {"traveller": "t-17"}}
        return framework.deliver(
            lambda: framework.agent(TURNS, [book], approved=[book]), framework.__name__, *saved, **options
        )

    return judge(framework.__name__, job, job)


def with_state():
    class State(AgentState):
        traveller: str

    @booking(lambda traveller: il.Intent("lodging", traveller))
    def book(grant, hotel: str, traveller: Annotated[str, InjectedState("traveller")]) -> str:
        """Book the hotel."""
        return sell(grant, hotel)

    def build(saver):
        asks = HumanInTheLoopMiddleware({"book": True})
        return create_agent(Model(turns=TURNS), [book], middleware=[asks], state_schema=State, checkpointer=saver)

    def approve(asked):
        return deliver(
            build,
            "LangGraph",
            Command(resume={key: {"decisions": [{"type": "approve"}]} for key in asked}),
            requires=[ROOM],
        )

    return judge(
        "LangGraph", lambda: deliver(build, "LangGraph", ASK | {"traveller": "t-17"}, requires=[ROOM]), approve
    )


main(lambda: with_context(OpenAI), lambda: with_context(Pydantic), with_state)
