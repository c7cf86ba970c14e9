"""What the conformance scenarios leave out: the adapters, and the parts that are Python's own."""

import asyncio
import datetime
import socket
from functools import partial

import pytest
from conftest import eventually
from scripted_agents import OpenAI, Pydantic
from test_agents import book, pay, stay
from test_langgraph import ASK, Agent

import intentledger as il
from intentledger.langgraph import run_graph
from intentledger.pydantic_ai import iter_agent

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
        il.protect(provider=hotel.provider, intent=stay, name="book")(book_room),
        il.protect(
            provider=bank.provider,
            intent=il.Intent("payment"),
            needs=[ROOM],
            name="charge",
            purpose="charge",
            currency="usd",
        )(charge),
    ]
    agent = framework(task, False, tools, [[book("Harbour"), book("Station")], [pay(300)], "Done."], approved=["pay"])
    paused = agent()
    assert paused.paused and agent(paused, [True]).result == "Done."
    assert hotel.standing() == ["Harbour", "Station"] and bank.total() == 300


def test_a_graph_waits_for_no_ledger(silent_ledger, task, hotel):
    agent = Agent(None, hotel, [book("Harbour"), book("Station")], "Done.", if_differs="refuse")
    with il.Ledger(**silent_ledger) as ledger:
        config = {"configurable": {"thread_id": task}}
        assert run_graph(ledger, agent.graph, ASK, config, task=task, step="plan", requires=[]).result == "Done."
    assert hotel.standing() == ["Harbour", "Station"]


def test_a_tool_is_not_shown_a_total_that_may_be_too_low(silent_ledger, task):
    def pay_for_the_room(attempt):
        attempt.perform(
            il.Intent("payment"),
            lambda grant: len(grant.needs),
            provider="bank",
            needs=[ROOM],
            request="the bill",
            purpose="charge",
            currency="usd",
        )

    with il.Ledger(**silent_ledger) as ledger, pytest.raises(il.Invalid, match="could not find"):
        ledger.run(task, "pay", pay_for_the_room)


def test_it_records_its_calls_so_that_a_protected_retry_books_nothing(ledger, task, hotel, caplog):
    def book_room(attempt):
        return attempt.perform(ROOM, hotel.book, provider=hotel.provider, request="Harbour", amount=300)

    with il.Ledger(observe_only=True) as observer:
        first, _ = (book_room(observer.begin(task, "hotel")) for _ in range(2))
        eventually(lambda: observer.observed == {"granted": 1, "repeat": 1})
    assert "PROTECTS NOTHING" in caplog.text and "UNPROTECTED" in caplog.text
    assert book_room(ledger.begin(task, "hotel")).token == first.token
    assert len(hotel.rooms) == 2


@pytest.mark.parametrize("if_differs", ["replace", "swap", "keep_or_swap"])
def test_it_books_and_pays_but_refuses_a_change(task, hotel, bank, if_differs):
    def arrange(attempt, name):
        room = {"provider": hotel.provider, "request": name, "amount": 300, "if_differs": if_differs}
        room |= {"purpose": "book", "currency": "usd"}
        attempt.perform(il.Intent(" Lodging"), lambda grant: hotel.book(grant, name), **room)
        charge = {"provider": bank.provider, "needs": [ROOM], "amount": il.total, "if_differs": "replace"}
        attempt.perform(
            il.Intent("payment"),
            lambda grant: bank.charge(grant.token, grant.amount),
            request="the bill",
            purpose="charge",
            currency="usd",
            **charge,
        )

    with il.Ledger(observe_only=True) as observer:
        observer.run(task, "book", lambda attempt: arrange(attempt, "Harbour"))
        with pytest.raises(il.Invalid, match="cannot cancel"):
            observer.run(task, "change", lambda attempt: arrange(attempt, "Station"))
    assert (hotel.standing(), bank.total()) == (["Harbour"], 300)


def test_a_call_that_fails_with_its_token_unread_is_listed(ledger, task, bank):
    def send_with_own_key(_):
        bank.charge("the order's key", 310)
        raise TimeoutError

    with il.Ledger(observe_only=True) as observer, pytest.raises(TimeoutError):
        observer.begin(task, "pay").perform(
            il.Intent("payment"),
            send_with_own_key,
            provider=bank.provider,
            amount=310,
            request="the bill",
            purpose="charge",
            currency="usd",
        )
    assert [(c.state, c.search_only, c.amount) for c in ledger.get_task(task).open] == [("in_doubt", True, 310)]
    with pytest.raises(il.Unresolved), ledger.begin(task, "pay", patience=1) as retry:
        retry.perform(
            il.Intent("payment"),
            pytest.fail,
            provider=bank.provider,
            amount=310,
            request="the bill",
            purpose="charge",
            currency="usd",
        )
    assert bank.total() == 310


def test_a_call_that_may_be_a_change_is_not_made_while_the_ledger_is_down(silent_ledger, task):
    with il.Ledger(**silent_ledger) as ledger, pytest.raises(il.Unavailable):
        ledger.begin(task, "hotel").perform(ROOM, pytest.fail, provider="hotels", if_differs="swap", request="a room")


def test_text_does_not_turn_the_mode_on():
    with pytest.raises(il.Invalid, match="observe_only"):
        il.Ledger(observe_only="false")


def test_a_call_does_not_wait_for_the_approval_of_another(silent_ledger, monkeypatch, task, hotel, bank):
    monkeypatch.setattr(il, "AsyncLedger", partial(il.AsyncLedger, **silent_ledger))

    def book_room(grant: il.Grant, name: str, start: str, end: str) -> str:
        return hotel.book(grant, name)

    def charge(grant: il.Grant, cents: int) -> str:
        return bank.charge(grant.token, cents)

    book_room.__name__, charge.__name__ = "book", "pay"
    tools = [il.protect(provider="any", intent=ROOM, name="tools")(tool) for tool in (book_room, charge)]
    agent = OpenAI(task, False, tools, [[book("Harbour"), pay(300)], "Done."], approved=["pay"])
    paused = agent()
    assert (agent.approvals_asked(paused), hotel.standing()) == (1, ["Harbour"])
    assert agent(paused, [False]).result == "Done."
    assert (hotel.standing(), bank.total()) == (["Harbour"], 0)


def test_a_run_may_be_left_before_its_end(silent_ledger, task):
    async def leave_at_once():
        agent = Pydantic(task, False, [], ["Done."]).agent
        async with (
            il.AsyncLedger(**silent_ledger) as ledger,
            iter_agent(ledger, agent, "Go.", task=task, step="s", requires=[]) as run,
        ):
            return run

    assert asyncio.run(leave_at_once()).result is None


def test_the_verdicts_on_a_finished_step_and_a_closed_task(ledger, task, hotel):
    def book_room(attempt):
        return attempt.perform(ROOM, hotel.book, provider=hotel.provider, request="a room").receipt

    ledger.run(task, "hotel", book_room)
    ledger.close_task(f"{task}-closed")
    with il.Ledger(observe_only=True) as observer:
        for name in (task, f"{task}-closed"):
            observer.run(name, "hotel", book_room)
        eventually(lambda: sum(observer.observed.values()) == 2)
    assert observer.observed == {"finished": 1, "task_closed": 1}


def test_a_declined_call_leaves_nothing_behind(ledger, task, bank):
    def decline(_):
        raise il.Declined("the card was refused")

    with il.Ledger(observe_only=True) as observer:
        for _ in range(2):
            with observer.begin(task, "pay") as attempt:
                with pytest.raises(il.NotPerformed):
                    attempt.perform(
                        il.Intent("payment"),
                        decline,
                        provider=bank.provider,
                        request="card 1",
                        purpose="charge",
                        currency="usd",
                    )
                attempt.perform(
                    il.Intent("payment"),
                    lambda g: g.token,
                    provider=bank.provider,
                    request="card 2",
                    purpose="charge",
                    currency="usd",
                )
        eventually(lambda: sum(observer.observed.values()) == 2)
    assert (observer.observed, ledger.get_task(task).open) == ({"granted": 1, "repeat": 1}, [])


@pytest.mark.parametrize("finish", [False, True])
def test_a_receipt_or_a_result_that_cannot_be_stored_reaches_the_caller(ledger, task, hotel, finish):
    flight = {"departs": datetime.time(9, 40)}

    def fly(attempt):
        return attempt.perform(
            ROOM, lambda _: flight, provider=hotel.provider, amount=300, finish=finish, request="a room"
        ).receipt

    async def finish_with_it():
        async with il.AsyncLedger(observe_only=True) as observer:
            return await (await observer.begin(task, "tell")).finish(flight)

    with il.Ledger(observe_only=True) as observer:
        assert observer.run(task, "fly", fly) is flight
        eventually(lambda: observer.observed)
    assert ledger.standing(task).totals == {"lodging": 300}
    assert asyncio.run(finish_with_it()) is flight


def test_its_change_of_a_budget_lands_or_fails(ledger, task):
    theirs = f"{task}-theirs"
    ledger.set_task(theirs, budgets={"travel": 200})
    with il.Ledger(observe_only=True) as observer:
        observer.set_task(task, budgets={"travel": 400}, version=observer.set_task(task, budgets={"travel": 1000}))
        version = observer.set_task(theirs, budgets={"travel": 1000})
        with pytest.raises(il.Conflict):
            observer.set_task(theirs, budgets={"travel": 400}, version=version)
        assert [observer.get_task(name).budgets["travel"].limit for name in (task, theirs)] == [400, 200]


def test_a_call_that_omits_its_token_is_logged(task, hotel, caplog):
    with il.Ledger(observe_only=True) as observer, observer.begin(task, "hotel") as attempt:
        attempt.perform(ROOM, lambda _: "a room", provider=hotel.provider, request="a room")
        attempt.perform(il.Intent("seat"), hotel.book, provider=hotel.provider, request="a room")
        eventually(lambda: observer.observed == {"granted": 2})
    assert caplog.text.count("no_token") == 1
