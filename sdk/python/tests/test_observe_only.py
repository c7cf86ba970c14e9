"""What the conformance scenarios leave out: the adapters, and the parts that are Python's own."""

import socket
from datetime import UTC, datetime
from functools import partial

import pytest
from conftest import eventually
from scripted_agents import OpenAI, Pydantic
from test_agents import book, pay, stay
from test_langgraph import ASK, Agent

import intentledger as il
from intentledger.langgraph import run_graph

ROOM = il.Intent("lodging")


@pytest.fixture
def silent_ledger():
    """Options for a ledger that never answers. Whatever waited for it would outlast the test's own timeout."""
    with socket.create_server(("127.0.0.1", 0)) as server:
        yield {"addresses": f"127.0.0.1:{server.getsockname()[1]}", "timeout": 600, "observe_only": True}


@pytest.mark.parametrize("framework", [OpenAI, Pydantic])
def test_an_agent_s_turns_and_pauses_wait_for_no_ledger(framework, silent_ledger, monkeypatch, task, hotel, bank):
    monkeypatch.setattr(il, "AsyncLedger", partial(il.AsyncLedger, **silent_ledger))

    def book_room(grant: il.Grant, name: str, start: str, end: str) -> str:
        return hotel.book(grant, name)

    def charge(grant: il.Grant, cents: int) -> str:
        return bank.charge(grant.token, cents)

    book_room.__name__, charge.__name__ = "book", "pay"
    tools = [
        il.protect(provider=hotel.provider, intent=stay, if_differs="swap")(book_room),
        il.protect(provider=bank.provider, intent=il.Intent("payment"), needs=[ROOM])(charge),
    ]
    agent = framework(task, False, tools, [[book("Harbour"), book("Station")], [pay(300)], "Done."], approved=["pay"])
    paused = agent()
    assert paused.paused and agent(paused, [True]).result == "Done."
    assert hotel.standing() == ["Harbour", "Station"] and bank.total() == 300


def test_a_graph_waits_for_no_ledger(silent_ledger, task, hotel):
    agent = Agent(None, hotel, [book("Harbour"), book("Station")], "Done.", if_differs="refuse")
    with il.Ledger(**silent_ledger) as ledger:
        config = {"configurable": {"thread_id": task}}
        assert run_graph(ledger, agent.graph, ASK, config, task=task, step="plan").result == "Done."
    assert hotel.standing() == ["Harbour", "Station"]


def test_a_tool_is_not_shown_a_total_that_may_be_too_low(silent_ledger, task):
    def pay_for_the_room(attempt):
        attempt.perform(il.Intent("payment"), lambda grant: len(grant.needs), provider="bank", needs=[ROOM])

    with il.Ledger(**silent_ledger) as ledger, pytest.raises(il.Invalid, match="did not make"):
        ledger.run(task, "pay", pay_for_the_room)


def test_it_warns_and_lists_what_protection_would_have_stopped(ledger, task, caplog):
    days = {datetime.now(UTC).date()}
    with il.Ledger(observe_only=True) as observer:
        for _ in range(2):
            with observer.begin(task, "hotel") as attempt:
                attempt.perform(ROOM, lambda _: None, provider="hotels")
        eventually(lambda: observer.observed == {"granted": 1, "repeat": 1})
    days.add(datetime.now(UTC).date())
    listed = [c for day in days for c in ledger.standing(f"observe-only:{day}").effects if c.request["task"] == task]
    assert [(c.intent.kind, c.request["provider"]) for c in listed] == [("repeat", "hotels")]
    assert "PROTECTS NOTHING" in caplog.text and "UNPROTECTED" in caplog.text


def test_text_does_not_turn_the_mode_on():
    with pytest.raises(il.Invalid, match="observe_only"):
        il.Ledger(observe_only="false")
