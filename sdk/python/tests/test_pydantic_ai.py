"""What only Pydantic AI has: its timeouts, streams, edited approvals and delegation."""

import asyncio
import threading
from contextlib import nullcontext

import pydantic_ai
import pytest
from conftest import eventually
from pydantic_ai.messages import ModelResponse, TextPart, ToolCallPart
from pydantic_ai.models.function import DeltaToolCall, FunctionModel
from scripted_agents import ASK, Pydantic, PydanticStream

import intentledger as il
from intentledger.pydantic_ai import run_agent


@pytest.fixture
def book(hotel):
    @il.protect(provider=hotel.provider, intent=lambda guest: il.Intent("lodging", guest), name="book")
    def book(grant: il.Grant, guest: str = "ann") -> str:
        if guest == "nobody":
            raise il.Declined("sold out")
        return hotel.book(grant, guest)

    return book


@pytest.fixture
def pay(bank):
    @il.protect(provider=bank.provider, intent=il.Intent("payment"), purpose="charge", currency="usd", name="pay")
    def pay(grant: il.Grant) -> str:
        return bank.charge(grant.token, 300)

    return pay


@pytest.mark.parametrize("reason", ["length", "content_filter", "error"])
def test_an_answer_that_was_cut_off_does_not_finish_the_step(task, reason):
    trip = Pydantic(task, False, [], [])
    cut_off = FunctionModel(lambda *_: ModelResponse([TextPart("Now I will")], finish_reason=reason))
    with pytest.raises(il.Unmet, match=reason) as unmet:
        trip(model=cut_off)
    assert unmet.value.result == "Now I will"
    assert Pydantic(task, False, [], ["Done."])(requires=[]).result == "Done."


def test_nor_does_one_whose_reason_the_framework_does_not_know(task):
    answer = ModelResponse([TextPart("Now I will")], provider_details={"finish_reason": "OTHER"})
    with pytest.raises(il.Unmet, match="OTHER"):
        Pydantic(task, False, [], [])(model=FunctionModel(lambda *_: answer))


def test_a_stream_that_ends_on_a_preamble_does_not_finish_the_step(task, book):
    async def preamble(*_):
        yield "I will book it, and then pay."
        yield {0: DeltaToolCall("book", "{}", tool_call_id="1")}

    with pytest.raises(il.Unmet, match="iter_agent"):
        PydanticStream(task, True, [book], [])(model=FunctionModel(stream_function=preamble))
    assert Pydantic(task, False, [book], [[("book", {})], "Done."])().result == "Done."


def test_a_blocking_call_that_lands_after_its_timeout_has_failed(task, ledger, hotel):
    told = threading.Event()

    @il.protect(provider=hotel.provider, intent=il.Intent("lodging"), name="book")
    def book(grant: il.Grant) -> str:
        told.wait(30)
        return hotel.book(grant)

    def apologise(_):
        told.set()
        eventually(lambda: ledger.effects(task))
        return "Nothing was booked."

    trip = Pydantic(task, False, [], [[("book", {})], apologise])
    with pytest.raises(il.Unmet):
        trip(toolsets=[pydantic_ai.FunctionToolset([book], timeout=1)])
    assert Pydantic(task, False, [book], [[("book", {})], "Booked."])().result == "Booked."
    assert hotel.standing() == ["a room"]


def test_a_pause_is_found_though_its_store_has_reordered_the_arguments(task, hotel):
    @il.protect(provider=hotel.provider, intent=il.Intent("lodging"), name="book")
    def book(grant: il.Grant, guest: str, at: str) -> str:
        return hotel.book(grant, guest)

    trip = Pydantic(task, False, [book], [[("book", {"guest": "ann", "at": "Quay"})], "Done."], approved=["book"])
    paused = trip()
    (call,) = paused.native.all_messages()[-1].tool_calls
    call.args = {"at": "Quay", "guest": "ann"}
    assert trip(paused, [True]).result == "Done." and hotel.standing() == ["ann"]


def test_a_call_that_a_person_edits_is_not_left_undone(task, book, hotel):
    trip = Pydantic(task, False, [book], [[("book", {})], "Done."], approved=["book"])
    assert trip(trip(), [pydantic_ai.ToolApproved(override_args={"guest": "bob"})]).result == "Done."
    assert hotel.standing() == ["bob"]


@pytest.mark.parametrize("paid_by", ["the sub-agent", "its caller"])
@pytest.mark.parametrize("guest", ["ann", "nobody"])
def test_a_sub_agents_failure_stops_the_charge_that_follows(task, book, pay, bank, guest, paid_by):
    inner, outer = [("book", {"guest": guest})], [("delegate", {})]
    (inner if paid_by == "the sub-agent" else outer).append(("pay", {}))
    booker = Pydantic(task, False, [book, pay], [inner, "That is all."])

    async def delegate() -> str:
        return (await booker.agent.run("Go.")).output

    with pytest.raises(il.Unmet) if guest == "nobody" else nullcontext():
        Pydantic(task, False, [delegate, pay], [outer, "Done."])()
    assert bank.total() == (0 if guest == "nobody" else 300)


@pytest.mark.parametrize("guest", ["ann", "nobody"])
def test_tools_that_run_one_at_a_time_still_stop_at_a_failure(task, book, pay, bank, guest):
    trip = Pydantic(task, False, [book, pay], [[("book", {"guest": guest}), ("pay", {})], "Done."])

    async def run():
        async with il.AsyncLedger() as ledger:
            with trip.agent.parallel_tool_call_execution_mode("sequential"):
                await run_agent(ledger, trip.agent, ASK, **trip.step)

    with pytest.raises(il.Unmet) if guest == "nobody" else nullcontext():
        asyncio.run(run())
    assert bank.total() == (0 if guest == "nobody" else 300)


def test_a_sub_agent_that_is_cut_off_has_failed(task, book):
    answers = [ModelResponse([ToolCallPart("book", {})]), ModelResponse([TextPart("Now I")], finish_reason="length")]
    booker = pydantic_ai.Agent(FunctionModel(lambda *_: answers.pop(0)), tools=[book])

    async def delegate() -> str:
        return (await booker.run("Go.")).output

    with pytest.raises(il.Unmet, match="lodging"):
        Pydantic(task, False, [delegate], [[("delegate", {})], "Done."])()


@pytest.mark.parametrize("strategy", ["early", "exhaustive"])
def test_a_call_that_is_skipped_for_the_final_output_has_failed(task, pay, bank, strategy):
    trip = Pydantic(task, False, [], [[("final_result", {"response": 1}), ("pay", {})]])
    trip.agent = pydantic_ai.Agent(trip.agent.model, tools=[pay], output_type=int, end_strategy=strategy)
    with pytest.raises(il.Unmet) if strategy == "early" else nullcontext():
        assert trip().result == 1
    assert bank.total() == (0 if strategy == "early" else 300)


def test_an_empty_answer_with_no_reason_does_not_finish_the_step(task):
    with pytest.raises(il.Unmet, match="empty"):
        Pydantic(task, False, [], [])(model=FunctionModel(lambda *_: ModelResponse([])), output_type=str | None)
