"""The adapters of the OpenAI Agents SDK and Pydantic AI, held to the same behaviour."""

import asyncio
import copy
import re
import time
from contextlib import nullcontext

import agents
import pydantic_ai
import pytest
from scripted_agents import ASK, OpenAI, Pydantic, PydanticIter, PydanticStream

import intentledger as il
from intentledger._core.cluster import Cluster

MAY, JUNE = {"start": "2030-05-03", "end": "2030-05-06"}, {"start": "2030-06-03", "end": "2030-06-06"}


class Crash(Exception):
    pass


def crash(_):
    raise Crash


def book(name, dates=MAY):
    return "book", {"name": name, **dates}


def pay(cents):
    return "pay", {"cents": cents}


def stay(start, end):
    return il.Intent("lodging", span=il.nights(start, end))


WAYS = [(OpenAI, False), (OpenAI, True), (Pydantic, False), (Pydantic, True)]
WAYS += [(PydanticStream, True), (PydanticIter, True)]
"""Each framework's ways to run, and whether they stream. Those that do are given async tools."""


@pytest.fixture(params=WAYS, ids=lambda way: f"{way[0].__name__}, {'streamed' if way[1] else 'blocking'}")
def way(request):
    return request.param


@pytest.fixture
def framework(way):
    return way[0]


@pytest.fixture
def agent(way, framework, task, hotel, bank):
    _, streamed = way

    def make(*script, if_differs="refuse", approved=(), more=(), budget=""):
        def book(grant: il.Grant, name: str, start: str, end: str) -> str:
            return hotel.book(grant, name)

        async def abook(grant: il.Grant, name: str, start: str, end: str) -> str:
            return hotel.book(grant, name)

        @il.protect(
            provider=bank.provider,
            intent=il.Intent("payment"),
            purpose="charge",
            currency="usd",
            amount=lambda cents: cents,
            budget=budget,
            name="pay",
        )
        def pay(grant: il.Grant, cents: int) -> str:
            return bank.charge(grant.token, cents)

        abook.__name__ = "book"
        booking = il.protect(provider=hotel.provider, intent=stay, if_differs=if_differs, name="booking")(
            abook if streamed else book
        )
        tools = [booking, pay, framework.adapter.keep_effect, framework.adapter.cancel_effect, *more]
        return framework(task, streamed, tools, script, approved)

    return make


@pytest.fixture
def crashed(agent):
    """An attempt has booked the Harbour for May, and failed."""
    with pytest.raises(Crash):
        agent([book("Harbour")], crash)()


def test_a_finished_step_does_not_run_again(agent, hotel):
    first = agent([book("Harbour")], "Done.")
    assert first().result == "Done." and first.prompts == [[ASK], [ASK]] and first.heard[1] == ["Harbour"]
    assert bool(first.events) == first.streamed
    again = agent()()
    assert (again.result, again.paused, again.native) == ("Done.", False, None)
    assert hotel.standing() == ["Harbour"]


def test_a_retry_is_briefed_before_it_acts_and_need_not_repeat_anything(crashed, agent, hotel):
    retry = agent("You are at the Harbour.")
    assert retry().result == "You are at the Harbour."
    briefing, ask = retry.prompts[0]
    assert "These stand" in briefing and "from 2030-05-03 until 2030-05-06" in briefing and ask == ASK
    assert hotel.standing() == ["Harbour"]


def test_a_model_that_asks_again_for_what_its_step_cancelled_books_it(agent, hotel):
    def cancel(_):
        return [("cancel_effect", {"token": next(iter(hotel.rooms))})]

    with pytest.raises(Crash):
        agent([book("Harbour")], cancel, crash)()
    assert agent([book("Harbour")], "Booked.")().result == "Booked."
    assert hotel.standing() == ["Harbour"]


def test_a_retry_that_was_not_briefed_cannot_forget_a_booking(crashed, agent):
    with pytest.raises(il.Drift):
        agent("Nothing to do.")(brief=False)


def test_refusals_reach_the_model_however_often(crashed, agent, hotel):
    retry = agent(*[[book("Station")]] * 3, "You are at the Harbour.")
    assert retry().result
    assert all(answer.startswith("Not done: this need is already met") for (answer,) in retry.heard[1:])
    assert [len(prompts) for prompts in retry.prompts] == [2] * 4
    assert hotel.standing() == ["Harbour"]


def test_the_model_is_told_when_another_booking_stands(crashed, agent, hotel):
    retry = agent([book("Station")], "Done.", if_differs="keep")
    assert retry().result and retry.heard[1][0].startswith("Harbour\nNot done as asked")


@pytest.mark.parametrize(("choice", "standing"), [("cancel", ["Station"]), ("keep", ["Harbour", "Station"])])
def test_the_model_can_act_on_drift(crashed, agent, hotel, choice, standing):
    def follow(answers):
        return [(f"{choice}_effect", {"token": re.search(r"token (\w{20})", answers[0])[1]})]

    assert agent([book("Station", JUNE)], follow, [book("Station", JUNE)], "Done.")().result == "Done."
    assert hotel.standing() == standing


def test_an_approval_releases_the_step_and_the_resume_remembers(agent, hotel, bank):
    trip = agent([book("Harbour")], [pay(300)], [book("Station", JUNE)], "Done.", approved=["pay"])
    paused = trip()
    assert paused.paused and bank.total() == 0
    assert trip(paused, [True]).result == "Done."
    assert (hotel.standing(), bank.total()) == (["Harbour", "Station"], 300)
    assert trip.prompts[-1] == [ASK]


def test_two_pauses_in_a_row(agent, hotel, bank):
    trip = agent([book("Harbour")], [pay(300)], [book("Station", JUNE)], "Done.", approved=["book", "pay"])
    run = trip()
    for _ in range(3):
        assert run.paused
        run = trip(run, [True])
    assert (run.result, hotel.standing(), bank.total()) == ("Done.", ["Harbour", "Station"], 300)


def test_a_fresh_run_after_a_pause_has_forgotten(agent, hotel):
    assert agent([book("Harbour")], [pay(300)], approved=["pay"])().paused
    fresh = agent([book("Station", JUNE)], crash)
    with pytest.raises(Crash):
        fresh()
    assert fresh.heard[1][0].startswith("Not done: an earlier run already did") and hotel.standing() == ["Harbour"]


def test_a_resume_that_is_repeated_charges_once(agent, bank):
    trip = agent([pay(300)], crash, "Done.", approved=["pay"])
    paused = trip()
    with pytest.raises(Crash):
        trip(paused, [True])
    assert trip(paused, [True]).result == "Done." and bank.total() == 300


def test_a_rejected_call_is_left_undone(agent, bank):
    trip = agent([pay(300)], "Sorry.", approved=["pay"])
    with pytest.raises(il.Unmet) as unmet:
        trip(trip(), [False])
    assert (unmet.value.intents, unmet.value.result, bank.total()) == ([il.Intent("payment")], "Sorry.", 0)


def test_a_rejected_booking_holds_back_its_approved_charge(agent, hotel, bank):
    trip = agent([book("Harbour"), pay(300)], "Sorry.", approved=["book", "pay"])
    with pytest.raises(il.Unmet):
        trip(trip(), [False, True])
    assert (hotel.standing(), bank.total()) == ([], 0)


def test_a_refusal_is_remembered_across_a_pause(agent, ledger, task):
    ledger.set_task(task, budgets={"trip": 100})
    trip = agent([pay(300)], [book("Harbour")], "Sorry.", approved=["book"], budget="trip")
    with pytest.raises(il.Unmet):
        trip(trip(), [True])


def test_a_run_does_not_resume_once_a_later_request_has_cancelled_its_booking(agent, ledger, task, hotel, bank):
    trip = agent([book("Harbour")], [pay(300)], "Done.", approved=["pay"])
    paused = trip()
    ledger.run(task, "change", lambda attempt: attempt.cancel(next(iter(hotel.rooms))).state)
    with pytest.raises(il.Undone):
        trip(paused, [True])
    assert bank.total() == 0


def test_a_booking_that_its_hotel_ends_during_a_pause_is_missed(agent, ledger, hotel, bank):
    trip = agent([book("Harbour")], [pay(300)], "Done.", approved=["pay"])
    paused = trip()
    (token,) = hotel.rooms
    ledger.report(token, "ended")
    with pytest.raises(il.Unmet) as unmet:
        trip(paused, [True])
    assert bank.total() == 0 and token in trip.heard[-1][0]
    assert {intent.kind for intent in unmet.value.intents} == {"lodging", "payment"}


def test_parallel_calls_are_all_made_and_equal_ones_once(agent, hotel, bank):
    assert agent([book("Harbour"), book("Harbour"), book("Station", JUNE), pay(300)], "Done.")().result
    assert (hotel.standing(), bank.total()) == (["Harbour", "Station"], 300)


@pytest.mark.parametrize("order", [1, -1])
def test_a_retry_does_not_pay_for_a_booking_that_is_refused_in_the_same_turn(crashed, agent, bank, order):
    retry = agent([pay(500), book("Station")][::order], [book("Harbour"), pay(300)], "Done.")
    assert retry().result and bank.total() == 300
    assert retry.heard[1][::order][0].startswith("Not done: another action of this turn was refused")


@pytest.mark.parametrize("bad", [{"name": "Harbour"}, {"name": "Harbour", **MAY, "start": "next Friday"}])
def test_bad_arguments_hold_back_the_turn_and_an_apology_is_no_result(agent, bank, bad):
    with pytest.raises(il.Unmet):
        agent([pay(300), ("book", bad)], "Sorry.")()
    assert bank.total() == 0


def test_being_fenced_ends_the_run(agent, hotel, ledger, task):
    def superseded(_):
        ledger.begin(task, "plan", takeover=True)
        return [book("Harbour")]

    trip = agent(superseded, "Done.")
    with pytest.raises(il.Fenced):
        trip()
    assert trip.script == ["Done."] and hotel.standing() == []


def test_a_cancelled_run_releases_its_step_and_its_booking_is_found(agent, hotel):
    booked = asyncio.Event()

    @il.protect(provider=hotel.provider, intent=stay, name="slow")
    async def slow(grant: il.Grant, start: str, end: str) -> str:
        hotel.book(grant, "Harbour")
        booked.set()
        await asyncio.Event().wait()

    async def cancel():
        running = asyncio.create_task(agent([("slow", MAY)], "Done.", more=[slow]).run())
        await booked.wait()
        running.cancel()
        with pytest.raises(asyncio.CancelledError):
            await running

    asyncio.run(cancel())
    retry = agent([book("Station")], "Done.")
    assert retry().result and "These stand" in retry.prompts[0][0]
    assert hotel.standing() == ["Harbour"]


def test_a_tool_may_take_the_context_and_a_retry_is_the_same_call(agent, framework, hotel):
    @il.protect(provider=hotel.provider, intent=il.Intent("lodging"), name="mine")
    def mine(grant: il.Grant, ctx: framework.Context[str], name: str) -> str:
        return hotel.book(grant, f"{name} for {getattr(ctx, framework.context_option)}")

    call, context = ("mine", {"name": "Harbour"}), {framework.context_option: "Ann"}
    with pytest.raises(Crash):
        agent([call], crash, more=[mine])(**context)
    retry = agent([call], "Done.", more=[mine])
    assert retry(**context).result and retry.heard[1] == hotel.standing() == ["Harbour for Ann"]


def test_pydantic_ai_may_ask_for_approval_in_a_guard_and_return_a_tool_return(task, bank):
    def approved(ctx):
        if not ctx.tool_call_approved:
            raise pydantic_ai.ApprovalRequired

    @il.protect(
        provider=bank.provider,
        intent=il.Intent("payment"),
        purpose="charge",
        currency="usd",
        before=approved,
        name="pay",
    )
    def pay(grant: il.Grant, ctx: pydantic_ai.RunContext[None], cents: int) -> pydantic_ai.ToolReturn:
        return pydantic_ai.ToolReturn(bank.charge(grant.token, cents), metadata={"cents": cents})

    trip = Pydantic(task, False, [pay], [[("pay", {"cents": 300})], "Done."])
    paused = trip()
    assert paused.paused and bank.total() == 0
    assert trip(paused, [True]).result and trip.heard[1] == ["charged"] and bank.total() == 300


def test_openai_s_approval_policy_is_not_passed_by_a_coerced_argument(task, bank):
    @il.protect(provider=bank.provider, intent=il.Intent("payment"), purpose="charge", currency="usd", name="pay")
    def pay(grant: il.Grant, cents: int) -> str:
        return bank.charge(grant.token, cents)

    async def is_dear(_context, arguments, _call):
        return arguments["cents"] == 5000

    trip = OpenAI(task, False, [], [[("pay", {"cents": "5000"})], [("pay", {"cents": 300})], "Done."])
    trip.agent.tools = OpenAI.adapter.agent_tools([agents.function_tool(pay, needs_approval=is_dear)])
    assert trip().paused and bank.total() == 0
    assert trip().result and bank.total() == 300


def test_openai_keeps_the_caller_s_hooks_filter_and_error_handling(task, ledger):
    seen = []

    class Hooks(agents.RunHooks):
        async def on_tool_start(self, *_):
            seen.append("tool")

        async def on_llm_end(self, *_):
            seen.append("model")

    def broken() -> str:
        raise Crash

    def own_filter(data):
        seen.append("filter")
        return data.model_data

    with ledger.begin(task, "plan") as first:
        first.decide("city", "Oslo")
    trip = OpenAI(task, False, [], [[("broken", {})], "Done."])
    tool = agents.function_tool(broken, failure_error_function=lambda _, error: f"Mine: {error!r}")
    trip.agent.tools = OpenAI.adapter.agent_tools([tool])
    assert trip(requires=[], hooks=Hooks(), run_config={"call_model_input_filter": own_filter}).result
    assert seen == ["filter", "model", "tool", "filter", "model"]
    assert trip.heard[1] == ["Mine: Crash()"] and "Oslo" in trip.prompts[0][0]


def test_a_payment_does_not_overtake_the_booking_that_it_needs_and_that_waits_for_approval(agent, hotel, bank):
    @il.protect(
        provider=bank.provider,
        intent=il.Intent("payment"),
        purpose="charge",
        currency="usd",
        needs=[il.Intent("lodging")],
        name="settle",
    )
    def settle(grant: il.Grant) -> str:
        return bank.charge(grant.token, 300)

    trip = agent([("settle", {}), book("Harbour")], "Done.", approved=["book"], more=[settle])
    paused = trip()
    assert paused.paused and bank.total() == 0
    assert trip(paused, [True, True]).result and (hotel.standing(), bank.total()) == (["Harbour"], 300)


def test_openai_briefs_and_advises_an_agent_that_it_hands_off_to(task, hotel):
    @il.protect(provider=hotel.provider, intent=il.Intent("lodging"), name="book")
    def book(grant: il.Grant, name: str) -> str:
        return hotel.book(grant, name)

    with pytest.raises(Crash):
        OpenAI(task, False, [book], [[("book", {"name": "Harbour"})], crash])()
    retry = OpenAI(task, False, [book], [[("transfer_to_planner", {})], [("book", {"name": "Station"})], "Done."])
    retry.agent = agents.Agent("desk", model=retry.agent.model, handoffs=[retry.agent])
    assert retry().result and "These stand" in retry.prompts[1][0]
    assert retry.heard[2][0].startswith("Not done: this need is already met")


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("gated", ["book", "pay"])
def test_a_turn_waits_as_a_whole_for_one_approval(agent, hotel, bank, gated, order):
    trip = agent([book("Harbour"), pay(300)][::order], "Done.", approved=[gated])
    paused = trip()
    assert paused.paused and (hotel.standing(), bank.total()) == ([], 0)
    assert trip(paused, [True, True]).result == "Done."
    assert (hotel.standing(), bank.total()) == (["Harbour"], 300)


@pytest.mark.parametrize("booking", [book("Station"), ("book", {"name": "Station"})], ids=["differs", "bad arguments"])
def test_an_approval_does_not_free_a_charge_whose_turn_was_refused(crashed, agent, bank, booking):
    trip = agent([booking, pay(500)], "Sorry.", approved=["pay"])
    paused = trip()
    with pytest.raises(il.Unmet):
        trip(paused, [True] * trip.approvals_asked(paused))
    assert bank.total() == 0


def test_a_pause_does_not_lift_the_drift_guard(crashed, agent, bank):
    trip = agent([book("Station")], [pay(500)], "Sorry.", approved=["pay"])
    with pytest.raises(il.Unmet):
        trip(trip(), [True])
    assert bank.total() == 0


def test_pydantic_ai_holds_a_charge_for_a_booking_that_a_toolset_or_a_handler_turns_down(task, hotel, bank):
    @il.protect(provider=hotel.provider, intent=il.Intent("lodging"), name="book")
    def book(grant: il.Grant) -> str:
        return hotel.book(grant)

    @il.protect(provider=bank.provider, intent=il.Intent("payment"), purpose="charge", currency="usd", name="pay")
    def pay(grant: il.Grant) -> str:
        return bank.charge(grant.token, 300)

    def only_the_charge(_, asked):
        return pydantic_ai.DeferredToolResults(
            approvals={c.tool_call_id: c.tool_name == "pay" for c in asked.approvals}
        )

    turn, gated = [("pay", {}), ("book", {})], pydantic_ai.FunctionToolset([book]).approval_required()
    assert Pydantic(task, False, [pay], [turn])(toolsets=[gated]).paused
    handler = pydantic_ai.capabilities.HandleDeferredToolCalls(only_the_charge)
    with pytest.raises(il.Unmet):
        Pydantic(task, False, [pay], [turn, "Sorry."])(toolsets=[gated], capabilities=[handler])
    assert (hotel.standing(), bank.total()) == ([], 0)


def test_openai_leaves_undone_a_call_that_a_guardrail_turns_down(task, hotel):
    @il.protect(provider=hotel.provider, intent=il.Intent("lodging"), name="book")
    def book(grant: il.Grant) -> str:
        return hotel.book(grant)

    refusing = agents.tool_input_guardrail(lambda _: agents.ToolGuardrailFunctionOutput.reject_content("No."))
    trip = OpenAI(task, False, [], [[("book", {})], "Sorry."])
    trip.agent.tools = OpenAI.adapter.agent_tools([agents.function_tool(book, tool_input_guardrails=[refusing])])
    with pytest.raises(il.Unmet):
        trip()


def test_openai_does_not_send_a_charge_whose_booking_has_no_answer_yet(task, hotel, bank):
    @il.protect(provider=hotel.provider, intent=il.Intent("lodging"), name="book")
    def book(grant: il.Grant) -> str:
        return hotel.book(grant)

    @il.protect(provider=bank.provider, intent=il.Intent("payment"), purpose="charge", currency="usd", name="pay")
    def pay(grant: il.Grant) -> str:
        return bank.charge(grant.token, 300)

    trip = OpenAI(task, False, [book, pay], [[("book", {}), ("pay", {})], "Done."], approved=["pay"])
    assert trip(trip(), [None, True]).paused
    assert (hotel.standing(), bank.total()) == ([], 0)


def test_pydantic_ai_does_not_finish_a_stream_that_was_left_early(task, hotel):
    trip = Pydantic(task, True, [], ["Nothing yet.", "Done."])

    async def leave():
        async with il.AsyncLedger() as ledger, Pydantic.adapter.iter_agent(ledger, trip.agent, ASK, **trip.step) as run:
            await anext(aiter(run.native))

    with pytest.raises(il.Invalid, match="before the run had ended"):
        asyncio.run(leave())
    assert trip(requires=[]).result == "Nothing yet."


def test_an_approved_charge_does_not_go_if_the_booking_before_it_is_sold_out(agent, hotel, bank):
    @il.protect(provider=hotel.provider, intent=il.Intent("lodging"))
    def full(grant: il.Grant) -> str:
        raise il.Declined("sold out")

    trip = agent([("full", {}), pay(300)], "Sorry.", approved=["pay"], more=[full])
    with pytest.raises(il.Unmet):
        trip(trip(), [True, True])
    assert bank.total() == 0


def test_a_charge_does_not_follow_a_booking_that_is_declined(agent, hotel, bank):
    @il.protect(provider=hotel.provider, intent=il.Intent("lodging"))
    def full(grant: il.Grant) -> str:
        time.sleep(0.2)
        raise il.Declined("sold out")

    with pytest.raises(il.Unmet):
        agent([("full", {}), pay(300)], "Sorry.", more=[full])()
    assert bank.total() == 0


def test_a_charge_does_not_go_beside_a_booking_that_is_kept_in_place_of_another(crashed, agent, hotel, bank):
    retry = agent([book("Station"), pay(500)], [pay(300)], "Done.", if_differs="keep")
    assert retry().result and (hotel.standing(), bank.total()) == (["Harbour"], 300)


def test_only_the_same_tool_makes_good_a_call_with_bad_arguments(agent):
    bad = ("book", {"name": "Harbour"})
    with pytest.raises(il.Unmet):
        agent([bad], [pay(300)], "Done.")()
    assert agent([bad], [book("Harbour")], "Done.")().result


@pytest.mark.parametrize(("approved", "standing"), [(True, ["Station"]), (False, ["Harbour"])])
def test_a_cancel_waits_for_the_approval_of_its_turn(crashed, agent, hotel, approved, standing):
    cancel = ("cancel_effect", {"token": next(iter(hotel.rooms))})
    trip = agent([cancel, book("Station", JUNE)], "Done.", approved=["book"])
    paused = trip()
    assert hotel.standing() == ["Harbour"]
    with nullcontext() if approved else pytest.raises(il.Unmet):
        trip(paused, [approved] * trip.approvals_asked(paused))
    assert hotel.standing() == standing


@pytest.mark.parametrize("booked_by", ["another step", "an earlier attempt"])
def test_the_old_room_does_not_make_good_a_failed_swap(agent, ledger, task, hotel, booked_by):
    @il.protect(provider=hotel.provider, intent=il.Intent("lodging"), if_differs="swap", name="move")
    def move(grant: il.Grant, name: str) -> str:
        if name == "Full":
            raise il.Declined("sold out")
        return hotel.book(grant, name)

    with ledger.begin(task, "book" if booked_by == "another step" else "plan"):
        move("Harbour")
    with pytest.raises(il.Unmet):
        agent([("move", {"name": "Full"})], "Sorry.", more=[move])()
    assert agent([("move", {"name": "Station"})], "Done.", more=[move])().result and hotel.standing() == ["Station"]


def test_an_approval_is_asked_again_if_what_it_needs_has_changed(agent, ledger, task, hotel, bank):
    @il.protect(provider=hotel.provider, intent=il.Intent("lodging"), if_differs="swap", name="move")
    def move(grant: il.Grant, name: str) -> str:
        return hotel.book(grant, name)

    @il.protect(
        provider=bank.provider,
        intent=il.Intent("payment"),
        purpose="charge",
        currency="usd",
        needs=[il.Intent("lodging")],
        name="settle",
    )
    def settle(grant: il.Grant, cents: int) -> str:
        return bank.charge(grant.token, cents)

    ledger.run(task, "book", lambda _: move("Harbour"))
    script = [("settle", {"cents": 300})], [("settle", {"cents": 450})], "Done."
    trip = agent(*script, approved=["settle"], more=[settle])
    paused = trip()
    ledger.run(task, "change", lambda _: move("Station"))
    paused = trip(paused, [True])
    assert paused.paused and bank.total() == 0
    assert trip(paused, [True]).result == "Done." and bank.total() == 450


def test_an_old_approval_does_not_pass_for_a_call_with_the_same_id(agent, ledger, task, hotel, bank):
    @il.protect(provider=hotel.provider, intent=il.Intent("lodging"), if_differs="swap", name="move")
    def move(grant: il.Grant, name: str) -> str:
        return hotel.book(grant, name)

    @il.protect(
        provider=bank.provider,
        intent=il.Intent("payment"),
        purpose="charge",
        currency="usd",
        needs=[il.Intent("lodging")],
        name="settle",
    )
    def settle(grant: il.Grant) -> str:
        return bank.charge(grant.token, 300)

    ledger.run(task, "book", lambda _: move("Harbour"))
    trip = agent([("settle", {})], [("settle", {})], "Sorry.", "Done.", approved=["settle"], more=[settle])
    trip.repeats_ids = True
    first = trip()
    as_first_asked = copy.copy(trip)
    ledger.run(task, "change", lambda _: move("Station"))
    second = trip(first, [True])
    assert second.paused and not trip.ids_asked(second) & as_first_asked.ids_asked(first)
    with pytest.raises((il.Unmet, il.Stale)):
        as_first_asked(first, [True])
    assert bank.total() == 0
    assert trip(second, [True]).result == "Done." and bank.total() == 300


def test_an_approval_from_a_pause_that_is_not_on_record_is_asked_again(agent, bank):
    trip = agent([pay(300)], [pay(300)], "Done.", approved=["pay"])
    paused = trip(trip(step="elsewhere"), [True])
    assert paused.paused and bank.total() == 0
    assert trip(paused, [True]).result == "Done." and bank.total() == 300


def test_a_call_that_a_later_request_has_overruled_ends_the_run(agent, ledger, task, hotel):
    def overruled(_):
        ledger.run(task, "change", lambda attempt: attempt.cancel(next(iter(hotel.rooms))).state)
        return [book("Station")]

    trip = agent([book("Harbour")], overruled, "Sorry.")
    with pytest.raises(il.Undone):
        trip()
    assert trip.script == ["Sorry."] and hotel.standing() == []


def test_a_run_must_say_what_its_step_is_for(agent, hotel):
    unsaid = agent([book("Harbour")], "Your room is booked and paid.")
    del unsaid.step["requires"]
    with pytest.raises(TypeError, match="requires="):
        unsaid()
    assert hotel.standing() == []
    with pytest.raises(il.Unmet):
        agent("Your room is booked.")(requires=[il.Intent("lodging")])
    assert agent("Check-in is at three.")(requires=[]).result == "Check-in is at three."


def test_a_late_copy_of_an_approval_does_not_overturn_a_rejection(agent, bank):
    trip = agent([pay(300)], "Sorry.", "Sorry.", approved=["pay"])
    paused = trip()
    for answer in (False, True):
        with pytest.raises(il.Unmet):
            trip(paused, [answer])
    assert bank.total() == 0


def test_a_briefed_retry_that_only_pays_keeps_its_room(crashed, agent, hotel, bank):
    assert agent([pay(250)], "Done.")().result == "Done."
    assert (hotel.standing(), bank.total()) == (["Harbour"], 250)


def test_the_model_is_shown_only_the_arguments_that_it_could_have_written(agent, ledger, task, hotel):
    """P31: the rest of a request may hold a secret under any name."""
    request = {"name": "Harbour", **MAY, "gate_word": "sesame"}
    with ledger.begin(task, "plan") as first:
        first.perform(stay(**MAY), lambda grant: hotel.book(grant, "Harbour"), provider=hotel.provider, request=request)
    retry = agent([book("Quay")], "Done.")
    retry()
    for text in retry.prompts[0][0], retry.heard[1][0]:
        assert '"name":"Harbour"' in text and "sesame" not in text


@pytest.mark.parametrize(("turn", "more"), [([book("Harbour")], []), ([book("Harbour"), pay(300)], ["OpenTurn"])])
def test_only_a_turn_of_several_calls_costs_a_request(agent, monkeypatch, turn, more):
    sent, do = [], Cluster.do

    def counting(cluster, request, *args, **options):
        sent.append(type(request).__name__.removesuffix("Request"))
        return do(cluster, request, *args, **options)

    monkeypatch.setattr(Cluster, "do", counting)
    agent(turn, "Done.")()
    assert [name for name in sent if "Turn" in name] == more and sent.count("Claim") == len(turn)


@pytest.mark.parametrize("beside", [[], [book("Harbour")]])
@pytest.mark.parametrize(("mistake", "error"), [("purpose", il.Conflict), ("provider", il.NotFound)])
def test_a_mistake_in_the_program_ends_the_run(agent, bank, mistake, error, beside):
    terms = {"provider": bank.provider} if mistake == "purpose" else {"provider": "unset", "purpose": "charge"}

    @il.protect(intent=il.Intent("payment"), amount=5, currency="usd" * (mistake != "purpose"), name="fee", **terms)
    def pay_fee(grant: il.Grant) -> str:
        return bank.charge(grant.token, 5)

    with pytest.raises(error, match=mistake):
        agent([("pay_fee", {}), *beside], "Sorry.", more=[pay_fee])(allow_undone=True)
