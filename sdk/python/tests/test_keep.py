"""In plain code, one effect answers one call of an attempt."""

import asyncio
from contextlib import nullcontext

import pytest
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.types import Command, interrupt

import intentledger as il
from intentledger.langgraph import run_graph
from intentledger.turns import converse

MAIL = il.Intent("email")


@pytest.fixture
def send(hotel):
    def send(attempt, text, if_differs="keep"):
        terms = {"provider": hotel.provider, "request": text, "if_differs": if_differs}
        return attempt.perform(MAIL, lambda grant: hotel.book(grant, text), **terms).receipt

    return send


@pytest.mark.parametrize(("first", "second"), [("keep", "keep"), ("refuse", "keep"), ("keep_or_swap", "keep_or_swap")])
def test_a_second_different_call_is_refused_in_the_first_run_and_in_its_retry(client, task, hotel, send, first, second):
    for _ in range(2):
        attempt = client.begin(task, "notify", takeover=True)
        assert send(attempt, "on it", first) == send(attempt, "on it", second) == "on it"
        with pytest.raises(il.Differs, match="its own subject"):
            send(attempt, "done", second)
    assert hotel.standing() == ["on it"]


@pytest.mark.parametrize("policy", ["refuse", "keep"])
def test_the_first_call_does_not_make_the_second_good(ledger, task, send, policy):
    attempt = ledger.begin(task, "notify")
    send(attempt, "on it", policy)
    with pytest.raises(il.Differs):
        send(attempt, "done", policy)
    with pytest.raises(il.Unmet):
        attempt.finish()
    send(attempt, "on it", policy)  # Nor does a repeat of it.
    with pytest.raises(il.Unmet):
        attempt.finish()


@pytest.mark.parametrize(("second", "key"), [("charge", {}), ("refund", {"key": "first"})])
def test_no_refund_or_repeat_makes_a_second_call_good(client, task, hotel, second, key):
    def pay(attempt, purpose, amount, **more):
        terms = {"provider": hotel.provider, "request": amount, "amount": amount, "currency": "eur", **more}
        attempt.perform(il.Intent("payment"), hotel.book, purpose=purpose, **terms)

    for _ in range(2):  # The retry is handed the charge and the refunds.
        attempt = client.begin(task, "pay", takeover=True)
        pay(attempt, "charge", 100)
        pay(attempt, "refund", 10, key="first")
        with pytest.raises(il.Differs):
            pay(attempt, second, 25, **key)
        pay(attempt, "refund", 30, key="goodwill")
        pay(attempt, "charge", 100)
        with pytest.raises(il.Unmet):
            attempt.finish()


@pytest.mark.parametrize("in_loop", [False, True])
def test_a_model_that_ends_keeps_its_first_call_for_its_second_only_outside_a_loop(task, hotel, in_loop):
    @il.protect(provider=hotel.provider, intent=il.Intent("email", "ann"), name="mail", in_loop=in_loop)
    async def mail(grant, text: str):
        return hotel.book(grant, text)

    async def work(talk):
        for text in "on it", "done":
            await talk.turn([{"id": text, "name": "mail", "args": {"text": text}}])

    async def run():
        async with il.AsyncLedger() as ledger:
            await converse(ledger, work, task=task, step="notify", tools=[mail], requires=[])

    for _ in range(2):  # The retry is briefed on the first mail.
        with pytest.raises(il.Unmet) if in_loop else nullcontext():
            asyncio.run(run())
    assert hotel.standing() == ["on it"]


def test_a_retry_keeps_one_other_choice_and_no_second(client, task, send):
    send(client.begin(task, "notify"), "on it")
    retry = client.begin(task, "notify", takeover=True)
    assert send(retry, "working on it") == send(retry, "working on it") == "on it"
    for text in "done", "on it":
        with pytest.raises(il.Differs):
            send(retry, text)


def test_a_batch_refuses_only_the_item_that_would_be_dropped(ledger, task, hotel, send):
    items = [il.Item(intent, request="done", if_differs="keep") for intent in (MAIL, il.Intent("sms"))]
    with ledger.begin(task, "notify", allow_undone=True) as attempt:
        send(attempt, "on it")
        ends = attempt.perform_all(items, lambda grants: list(map(hotel.book, grants)), provider=hotel.provider)
    assert [type(end) for end in ends] == [il.Differs, il.Performed]


def test_a_retry_is_declined_the_item_that_its_step_chose_another_for(ledger, task, hotel, send):
    items = [il.Item(MAIL, request="letter"), il.Item(il.Intent("sms"), request="text")]
    for _ in range(2):
        attempt = ledger.begin(task, "notify", takeover=True)
        ends = attempt.perform_all(items, lambda g: [il.Declined("no"), hotel.book(g[1])], provider=hotel.provider)
        assert [type(end) for end in ends] == [il.NotPerformed, il.Performed]
        send(attempt, "postcard")
    attempt.finish()
    assert hotel.standing() == ["a room", "postcard"]


def test_a_resumed_graph_drops_no_call_after_one_that_it_made_before_its_pause(ledger, task, hotel, send):
    def mailing(text):
        return lambda _: {"messages": [("ai", send(il.Attempt.current(), text))]}

    nodes = [("first", mailing("on it")), ("wait", lambda _: interrupt("go on?") and None), ("last", mailing("done"))]
    graph = StateGraph(MessagesState).add_sequence(nodes).add_edge(START, "first").compile(checkpointer=InMemorySaver())
    config, step = {"configurable": {"thread_id": task}}, {"task": task, "step": "notify", "requires": []}
    (question,) = run_graph(ledger, graph, {"messages": []}, config, **step).interrupts
    with pytest.raises(il.Differs, match="its own subject"):
        run_graph(ledger, graph, Command(resume={question.id: True}), config, **step)


def test_a_second_call_that_means_the_same_effect_is_told_how_to_finish_with_one(ledger, hotel, task, send):
    def work(attempt):
        send(attempt, "disk is full")
        with pytest.raises(il.Differs, match=r"one effect, keep it with attempt\.keep") as second:
            send(attempt, "no room on the disk")
        assert "subject" not in second.value.advice
        attempt.keep(second.value.claims[0].token)
        return "filed"

    assert (ledger.run(task, "notify", work), hotel.standing()) == ("filed", ["disk is full"])
