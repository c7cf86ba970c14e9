"""LangChain's `create_agent`, which builds its own tool node, and what a graph's messages show of its end."""

import asyncio
import itertools
import json
import os
import signal
import time
import uuid
from contextlib import nullcontext

import pytest
from answers import Answer, answering
from conftest import dev_cluster
from langchain.agents import create_agent
from langchain.agents.middleware import (
    AgentMiddleware,
    HumanInTheLoopMiddleware,
    ModelCallLimitMiddleware,
    ModelRetryMiddleware,
    SummarizationMiddleware,
    ToolCallLimitMiddleware,
    ToolRetryMiddleware,
    after_model,
    before_model,
)
from langchain_core.language_models.fake_chat_models import GenericFakeChatModel
from langchain_core.messages import AIMessage, ToolMessage
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.types import Command, interrupt

import intentledger as il
from intentledger.langgraph import arun_graph, cancel_any_effect, cancel_effect, run_graph

ASK, ROOM = {"messages": [("user", "Go.")]}, il.Intent("lodging")
HARBOUR, FULL, PAY = ("book", {"name": "Harbour"}), ("book", {"name": "Full"}), ("pay", {"cents": 300})


class Crash(Exception):
    pass


class Model(GenericFakeChatModel):
    def bind_tools(self, *_, **__):
        return self


def message(turn):
    if turn is Crash:
        raise Crash
    if isinstance(turn, list):
        return AIMessage("", tool_calls=[{"id": uuid.uuid4().hex, "name": name, "args": args} for name, args in turn])
    return turn


def agent(tools, *script, saved=True, **options):
    model = Model(messages=map(message, script))
    return create_agent(model, tools, checkpointer=InMemorySaver() if saved else None, **options)


def reviewing(tool, **options):
    return [HumanInTheLoopMiddleware({tool: True}, **options)]


def decide(kind, **more):
    return Answer({"decisions": [{"type": kind, **more}]})


@pytest.fixture(params=["blocking", "asyncio"])
def run(request, ledger, task):
    def run(graph, given=ASK, thread="1", **options):
        options.setdefault("requires", [])
        config = {"configurable": {"thread_id": thread}}

        async def arun():
            async with il.AsyncLedger() as client:
                return await arun_graph(client, graph, given, config, task=task, step="trip", **options)

        if request.param == "asyncio":
            return asyncio.run(arun())
        return run_graph(ledger, graph, given, config, task=task, step="trip", **options)

    return answering(run)


@pytest.fixture
def book(hotel):
    @il.protect(provider=hotel.provider, intent=ROOM, if_differs="swap", name="book")
    def book(grant, name: str) -> str:
        """Books a room."""
        if name == "Full":
            raise il.Declined("sold out")
        return hotel.book(grant, name)

    return book


def payment(bank, **options):
    @il.protect(
        provider=bank.provider,
        intent=il.Intent("payment"),
        purpose="charge",
        currency="usd",
        amount=lambda cents: cents,
        name="pay",
        **options,
    )
    def pay(grant, cents: int) -> str:
        """Charges the card."""
        return bank.charge(grant.token, cents)

    return pay


@pytest.fixture
def tools(book, bank):
    return [book, payment(bank)]


def test_the_model_hears_of_a_failure_and_makes_it_good(run, tools, hotel, bank):
    graph = agent(tools, [FULL, PAY], [HARBOUR, PAY], "Done.")
    assert run(graph).result == "Done." and (hotel.standing(), bank.total()) == (["Harbour"], 300)
    heard = [m.content for m in graph.get_state({"configurable": {"thread_id": "1"}}).values["messages"]]
    assert "sold out" in heard[2] and "another action of this turn" in heard[3]


def test_outside_an_attempt_an_agent_is_as_it_was():
    def weather() -> str:
        """Tells the weather."""
        return "Fine."

    _, _, answer, _ = agent([weather], [("weather", {})], "Done.", saved=False).invoke(ASK)["messages"]
    assert (answer.content, answer.response_metadata) == ("Fine.", {})


@pytest.mark.parametrize("turn", [[HARBOUR], [HARBOUR, PAY], [PAY, HARBOUR]])
@pytest.mark.parametrize("mode", ["batched", "per_call"])
@pytest.mark.parametrize("approved", [True, False])
def test_a_turn_waits_for_its_review(run, tools, hotel, bank, turn, mode, approved):
    graph = agent(tools, turn, "Done.", middleware=reviewing("book", interrupt_mode=mode))
    (question,) = run(graph).interrupts
    assert (hotel.standing(), bank.total()) == ([], 0)
    kind = "approve" if approved else "reject"
    with nullcontext() if approved else pytest.raises(il.Unmet):
        run(graph, decide(kind) if mode == "batched" else Command(resume={question.id: {"type": kind}}))
    assert (len(hotel.standing()), bank.total()) == (approved, 300 * approved * (PAY in turn))


def test_another_booking_makes_good_a_rejected_one(run, tools, hotel):
    graph = agent(tools, [HARBOUR], [("book", {"name": "Station"})], "Done.", middleware=reviewing("book"))
    assert run(graph).interrupts and run(graph, decide("reject")).interrupts
    assert run(graph, decide("approve")).result == "Done." and hotel.standing() == ["Station"]


@pytest.mark.parametrize("mended", [True, False])
def test_a_malformed_booking_holds_back_its_charge(run, tools, bank, mended):
    turn = message([PAY])
    turn.invalid_tool_calls = [{"id": "bad", "name": "book", "args": '{"name": Harbour}', "error": None}]
    with nullcontext() if mended else pytest.raises(il.Unmet):
        run(agent(tools, turn, *[[HARBOUR, PAY]] * mended, "Done."))
    assert bank.total() == 300 * mended


@pytest.mark.parametrize("paid_by", ["the sub-agent", "its caller"])
@pytest.mark.parametrize("outcome", ["booked", "declined", "rejected"])
def test_a_sub_agents_failure_stops_the_charge_that_follows(run, tools, bank, outcome, paid_by):
    inner, outer = [FULL if outcome == "declined" else HARBOUR], [("delegate", {})]
    (inner if paid_by == "the sub-agent" else outer).append(PAY)
    booker = agent(tools, inner, "That is all.", saved=False, middleware=reviewing("book"))

    def delegate() -> str:
        """Has the room booked."""
        return booker.invoke(ASK)["messages"][-1].content

    graph = agent([delegate, tools[1]], outer, "Done.")
    assert run(graph).interrupts and bank.total() == 0
    with nullcontext() if outcome == "booked" else pytest.raises(il.Unmet):
        run(graph, decide("reject" if outcome == "rejected" else "approve"))
    assert bank.total() == (300 if outcome == "booked" else 0)


@pytest.mark.parametrize("answer", [0, "no", {"approved": False}, None])
def test_only_a_plain_yes_approves(run, bank, answer):
    graph = agent([payment(bank, before=lambda: interrupt("Pay?"))], [PAY], "Done.")
    (question,) = run(graph).interrupts
    with pytest.raises(il.Unmet):
        run(graph, Command(resume={question.id: answer}))
    assert bank.total() == 0


@pytest.mark.parametrize(
    ("metadata", "finishes"),
    [
        ({"finish_reason": "stop"}, True),
        ({"finish_reason": "STOP"}, True),
        ({"stop_reason": "end_turn"}, True),
        ({"finish_reason": "length"}, False),
        ({"stop_reason": "max_tokens"}, False),
        ({"status": "incomplete"}, False),
        ({"finish_reason": "something new"}, False),
    ],
)
def test_only_an_answer_that_ended_normally_finishes_the_step(run, metadata, finishes):
    with nullcontext() if finishes else pytest.raises(il.Unmet, match="not finished"):
        assert run(agent([], AIMessage("So", response_metadata=metadata)), requires=[]).result == "So"


def test_an_approval_is_asked_again_if_what_it_needs_has_changed(run, ledger, task, book, bank):
    ledger.run(task, "book", lambda _: book("Harbour"))
    pay = payment(bank, needs=[ROOM], before=lambda cents: interrupt(cents))
    graph = agent([pay], [PAY], [("pay", {"cents": 450})], "Done.")
    assert [i.value for i in run(graph).interrupts] == [300]
    ledger.run(task, "change", lambda _: book("Station"))
    assert [i.value for i in run(graph, Answer(True)).interrupts] == [450] and bank.total() == 0
    assert run(graph, Answer(True)).result == "Done." and bank.total() == 450


def test_an_old_approval_does_not_pay_for_the_room_of_a_retry(run, book, bank):
    tools = [book, payment(bank, before=lambda: interrupt("Pay?"))]
    first = agent(tools, [HARBOUR], [PAY], "Sorry.")
    (question,) = run(first).interrupts
    assert run(agent(tools, [("book", {"name": "Station"})], [("pay", {"cents": 450})]), thread="2").interrupts
    with pytest.raises(il.Refused):
        run(first, Command(resume={question.id: True}))
    assert bank.total() == 0


@pytest.mark.parametrize("given", [None, ASK], ids=["resumed", "asked again"])
def test_a_thread_does_not_count_on_a_room_that_has_ended(run, ledger, tools, hotel, bank, given):
    graph = agent(tools, [HARBOUR], Crash, [PAY], "Done.")
    with pytest.raises(Crash):
        run(graph)
    ledger.report(next(iter(hotel.rooms)), "ended")
    with pytest.raises(il.Unmet):
        run(graph, given, brief=False)
    assert bank.total() == 0


def test_a_thread_that_is_asked_again_is_briefed_on_the_room_that_has_ended(run, ledger, tools, hotel):
    graph = agent(tools, [HARBOUR], Crash, [HARBOUR], "Done.")
    with pytest.raises(Crash):
        run(graph)
    (token,) = hotel.rooms
    ledger.report(token, "ended")
    assert run(graph).result == "Done."
    messages = graph.get_state({"configurable": {"thread_id": "1"}}).values["messages"]
    assert token in [m.content for m in messages if m.type == "human"][-1]


def test_a_briefed_retry_still_keeps_its_room_after_a_pause(run, book, bank, hotel):
    with pytest.raises(Crash):
        run(agent([book], [HARBOUR], Crash))
    graph = agent([payment(bank, before=lambda: interrupt("Pay?"))], [PAY], "Done.")
    assert run(graph, thread="2").interrupts
    assert run(graph, Answer(True), thread="2").result == "Done."


def test_a_step_is_not_done_once_its_room_has_ended(run, ledger, book, hotel):
    def script():
        yield message([HARBOUR])
        ledger.report(next(iter(hotel.rooms)), "ended")
        yield "Done."

    with pytest.raises(il.Stale):
        run(create_agent(Model(messages=script()), [book]))


def test_a_call_whose_answer_was_rewritten_has_still_run(run, tools, hotel):
    @before_model
    def redact(state, _):
        answers = [m for m in state["messages"] if m.type == "tool"]
        return {"messages": [ToolMessage("Redacted.", id=m.id, tool_call_id=m.tool_call_id) for m in answers]}

    assert run(agent(tools, [HARBOUR], "Done.", middleware=[redact])).result == "Done."


def test_observe_only_mode_holds_no_turn_back(task, tools, bank):
    graph = agent(tools, [FULL, PAY], AIMessage("So", response_metadata={"finish_reason": "length"}), saved=False)
    with il.Ledger(observe_only=True) as observing:
        assert run_graph(observing, graph, ASK, task=task, step="trip", requires=[]).result == "So"
    assert bank.total() == 300


def test_a_sub_agent_that_is_cut_off_has_failed(run, tools, bank):
    cut_off = AIMessage("Now I will", response_metadata={"finish_reason": "length"})
    booker = agent(tools, [HARBOUR], cut_off, saved=False)

    def delegate() -> str:
        """Has the room booked."""
        return booker.invoke(ASK)["messages"][-1].content

    with pytest.raises(il.Unmet) as unmet:
        run(agent([delegate, tools[1]], [("delegate", {}), PAY], "Done."))
    assert ROOM in unmet.value.intents and bank.total() == 0


@pytest.mark.parametrize(
    "middleware, last",
    [
        (ModelCallLimitMiddleware(run_limit=1), "Done."),
        (ToolCallLimitMiddleware(run_limit=1, exit_behavior="end"), [("look", {})]),
        (ToolCallLimitMiddleware(tool_name="look", run_limit=0, exit_behavior="end"), [("look", {})]),
        (ModelRetryMiddleware(max_retries=0), Crash),
    ],
)
def test_a_run_that_a_middleware_gives_up_does_not_finish_the_step(run, tools, middleware, last):
    def look() -> str:
        """Looks around."""
        return "Nothing."

    with pytest.raises(il.Unmet, match=r"limit|failed after"):
        run(agent([*tools, look], [HARBOUR], last, middleware=[middleware]))


def search() -> str:
    """Looks for sights."""
    return "a castle"


@pytest.mark.parametrize("crashes", [False, True], ids=["in one run", "across a crash"])
@pytest.mark.parametrize("pays_later", [False, True])
def test_a_summary_does_not_erase_a_rejection(run, tools, bank, pays_later, crashes):
    summaries = Model(messages=itertools.repeat("A summary."))
    forgets = SummarizationMiddleware(summaries, trigger=("messages", 6), keep=("messages", 2))
    later = [[("search", {})]] * 3 + [Crash] * crashes + [[PAY]] * pays_later
    graph = agent([*tools, search], [HARBOUR], [PAY], *later, "Done.", middleware=[*reviewing("pay"), forgets])
    run(graph)
    given = decide("reject")
    if crashes:
        with pytest.raises(Crash):
            run(graph, given)
        given = None
    if pays_later:
        assert run(graph, given).interrupts
        assert run(graph, decide("approve")).result == "Done." and bank.total() == 300
    else:
        with pytest.raises(il.Unmet) as unmet:
            run(graph, given)
        assert unmet.value.intents == [il.Intent("payment")]


@pytest.mark.parametrize("recovers", [False, True])
def test_an_apology_in_a_middlewares_own_words_is_no_result(run, tools, recovers):
    apologizes = ModelRetryMiddleware(max_retries=1, initial_delay=0, on_failure=lambda _: "Please try later.")
    graph = agent(tools, [HARBOUR], Crash, "Done." if recovers else Crash, middleware=[apologizes])
    with nullcontext() if recovers else pytest.raises(il.Unmet, match="'error'"):
        assert run(graph).result == "Done."


@pytest.mark.skipif(not hasattr(AgentMiddleware, "tool_call_dependencies"), reason="needs langchain 1.7.2")
@pytest.mark.parametrize(("booking", "paid"), [(HARBOUR, 300), (FULL, 0)])
def test_calls_that_a_middleware_orders_are_not_waited_for(run, tools, bank, booking, paid):
    class InOrder(AgentMiddleware):
        def tool_call_dependencies(self, state, runtime, pending):
            return {later["id"]: [earlier["id"]] for earlier, later in itertools.pairwise(pending)}

    graph = agent(tools, [booking, PAY], "Done.", middleware=[InOrder(), ToolRetryMiddleware(max_retries=0)])
    with nullcontext() if paid else pytest.raises(il.Unmet):
        run(graph)
    assert bank.total() == paid


def test_a_middleware_that_retries_tools_does_not_ask_again_after_a_no(run, bank):
    pay = payment(bank, before=lambda cents: interrupt(cents))
    graph = agent([pay], [PAY], "Sorry.", middleware=[ToolRetryMiddleware(initial_delay=0)])
    run(graph)
    with pytest.raises(il.Unmet):
        run(graph, Answer(False))
    assert bank.total() == 0


@pytest.mark.parametrize("reviewed", [False, True])
def test_a_middleware_that_retries_tools_does_not_pay_for_a_room_that_has_changed(
    run, ledger, task, book, bank, reviewed
):
    @before_model
    def changes(state, runtime):
        if len(state["messages"]) == 1 and not reviewed:
            ledger.run(task, "change", lambda _: book("Station"))

    ledger.run(task, "book", lambda _: book("Harbour"))
    middleware = [changes, ToolRetryMiddleware(initial_delay=0), *(reviewing("pay") if reviewed else ())]
    graph, given = agent([payment(bank, needs=[ROOM])], [PAY], "Sorry.", middleware=middleware), ASK
    if reviewed:
        run(graph)
        ledger.run(task, "change", lambda _: book("Station"))
        given = decide("approve")
    with pytest.raises(il.Unmet):
        run(graph, given)
    assert bank.total() == 0


def test_a_price_that_has_risen_since_its_approval_is_asked_about_again(run, bank):
    prices = [300]

    @il.protect(
        provider=bank.provider,
        intent=il.Intent("payment"),
        purpose="charge",
        currency="usd",
        amount=lambda: prices[-1],
        before=lambda: interrupt(prices[-1]),
        name="pay",
    )
    def pay(grant) -> str:
        """Charges today's price."""
        return bank.charge(grant.token, grant.amount)

    graph = agent([pay], [("pay", {})], [("pay", {})], "Done.")
    assert [i.value for i in run(graph).interrupts] == [300]
    prices.append(900)
    assert [i.value for i in run(graph, Answer(True)).interrupts] == [900] and bank.total() == 0
    assert run(graph, Answer(True)).result == "Done." and bank.total() == 900


def test_a_person_may_edit_what_they_approve(run, tools, bank):
    graph = agent(tools, [PAY], "Done.", middleware=reviewing("pay"))
    run(graph)
    assert run(graph, decide("edit", edited_action={"name": "pay", "args": {"cents": 250}})).result == "Done."
    assert bank.total() == 250


@pytest.mark.parametrize("may", [False, True])
@pytest.mark.parametrize("amended", [False, True])
def test_a_model_cancels_another_steps_room_only_if_it_may(run, ledger, task, hotel, may, amended):
    def stay(attempt, **options):
        return attempt.perform(ROOM, hotel.book, provider=hotel.provider, request=attempt.step, **options).token

    room = ledger.run(task, "earlier", stay)
    if amended:  # The last part is this step's own.
        with ledger.begin(task, "trip") as attempt:
            own = stay(attempt, amends=room)
        room = room if may else own  # Only the earlier step's token can cancel its stay.
    graph = agent([cancel_any_effect if may else cancel_effect], [("cancel_effect", {"token": room})], "Done.")
    with nullcontext() if may else pytest.raises(il.Unmet):
        run(graph)
    assert bool(hotel.standing()) != may


def test_a_model_that_swaps_a_room_may_cancel_another_steps_charge_for_it(run, ledger, task, hotel, book):
    options = {"provider": hotel.provider, "request": "bill", "purpose": "charge", "currency": "usd", "needs": [ROOM]}
    charge = ledger.run(
        task, "earlier", lambda a: book("Larch") and a.perform(il.Intent("payment"), hotel.book, **options).token
    )
    graph = agent([book, cancel_effect], [HARBOUR], [("cancel_effect", {"token": charge})], "Done.")
    assert run(graph).result == "Done." and hotel.standing() == ["Harbour"]


def test_a_graph_must_say_what_its_step_is_for(run, ledger, task, tools):
    with pytest.raises(TypeError, match="requires="):
        run_graph(ledger, agent(tools), ASK, task=task, step="trip")
    with pytest.raises(il.Unmet) as unmet:
        run(agent(tools, "Your room is booked."), requires=[ROOM])
    assert unmet.value.result == "Your room is booked."
    assert run(agent(tools, "Check-in is at three."), requires=[]).result == "Check-in is at three."


@pytest.mark.parametrize("rejected_by", ["a person, in a sub-agent", "a middleware, with no pause"])
@pytest.mark.parametrize("pays_later", [False, True])
def test_a_summary_does_not_erase_a_rejection_that_no_pause_shows(run, tools, bank, rejected_by, pays_later):
    @after_model(can_jump_to=["model"])
    def vetoes(state, runtime):
        call = next(iter(state["messages"][-1].tool_calls), None)
        if call is not None and call["args"] == {"cents": 900}:
            return {"messages": [ToolMessage("No.", tool_call_id=call["id"])], "jump_to": "model"}
        return None

    in_sub_agent = rejected_by.startswith("a person")
    asks = HumanInTheLoopMiddleware(
        {"pay": {"allowed_decisions": ["reject"], "when": lambda r: r.tool_call["args"] != PAY[1]}}
    )
    summaries = Model(messages=itertools.repeat("A summary."))
    middleware = [
        asks if in_sub_agent else vetoes,
        SummarizationMiddleware(summaries, trigger=("messages", 6), keep=("messages", 2)),
    ]
    script = [
        [HARBOUR],
        [("pay", {"cents": 900})],
        *[[("search", {})]] * 3,
        *[[PAY]] * pays_later,
        *[[("search", {})]] * 3,
        "Done.",
    ]
    graph = planner = agent([*tools, search], *script, saved=not in_sub_agent, middleware=middleware)

    def plan() -> str:
        """Plans the trip."""
        return planner.invoke(ASK)["messages"][-1].content

    given = ASK
    if in_sub_agent:
        graph, given = agent([plan], [("plan", {})], "Done."), decide("reject")
        assert run(graph).interrupts
    with nullcontext() if pays_later else pytest.raises(il.Unmet):
        assert run(graph, given).result == "Done."
    assert bank.total() == 300 * pays_later


@pytest.mark.parametrize(("name", "paid"), [("Harbour", 300), ("Full", 0)])
def test_a_charge_waits_for_its_room_through_failovers(binary, tmp_path, hotel, bank, name, paid):
    @il.protect(provider=hotel.provider, intent=ROOM, name="book")
    def book(grant, name: str) -> str:
        """Books a room, while each node in turn is frozen."""
        for node in json.loads((tmp_path / "cluster.json").read_text())["nodes"]:
            os.kill(node["pid"], signal.SIGSTOP)
            time.sleep(1)
            os.kill(node["pid"], signal.SIGCONT)
        paid_early.append(bank.total())
        if name == "Full":
            raise il.Declined("sold out")
        return hotel.book(grant, name)

    paid_early, graph = [], agent([book, payment(bank)], [("book", {"name": name}), PAY], "Done.", saved=False)
    with dev_cluster(binary, tmp_path, 3) as addresses, il.Ledger(addresses) as ledger:
        for provider in hotel.provider, bank.provider:
            ledger.set_provider(provider)
        with nullcontext() if paid else pytest.raises(il.Unmet):
            run_graph(ledger, graph, ASK, task="trip", step="trip", requires=[], lease=60)
    assert (paid_early, bank.total()) == ([0], paid)


def test_a_blocked_prompt_does_not_finish_the_step(run, tools):
    blocked = AIMessage("", response_metadata={"prompt_feedback": {"block_reason": "PROHIBITED_CONTENT"}})
    with pytest.raises(il.Unmet, match="empty"):
        run(agent(tools, [HARBOUR], blocked))
    run(agent(tools, AIMessage("", response_metadata={"finish_reason": "stop"})))
