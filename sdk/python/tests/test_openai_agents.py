"""What only the OpenAI Agents SDK has: guardrails, namespaces, timeouts and agents as tools."""

import asyncio
import json
from contextlib import nullcontext

import agents
import httpx2
import openai
import pytest
from agents.testing import ModelStep, ScriptedModel, assistant_message, function_call
from scripted_agents import OpenAI

import intentledger as il
from intentledger.openai_agents import agent_tools

BOTH = [("book", {}), ("pay", {})]


@pytest.fixture
def book(hotel):
    @il.protect(provider=hotel.provider, intent=il.Intent("lodging"), name="book")
    def book(grant: il.Grant) -> str:
        return hotel.book(grant)

    return book


@pytest.fixture
def pay(bank):
    @il.protect(provider=bank.provider, intent=il.Intent("payment"), purpose="charge", currency="usd", name="pay")
    def pay(grant: il.Grant) -> str:
        return bank.charge(grant.token, 300)

    return pay


@pytest.fixture(params=[False, True], ids=["whole", "streamed"])
def planner(request, task):
    def make(tools, *script):
        trip = OpenAI(task, request.param, [], script)
        trip.agent.tools = agent_tools(tools)
        return trip

    return make


def says(*messages):
    return ScriptedModel([ModelStep.respond(lambda _, said=said: said) for said in messages])


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("allowed", [True, False])
def test_a_slow_guardrail_holds_its_whole_turn(planner, book, pay, hotel, bank, allowed, order):
    @agents.tool_input_guardrail
    async def policy(_):
        await asyncio.sleep(0.5)
        verdict = agents.ToolGuardrailFunctionOutput
        return verdict.allow() if allowed else verdict.reject_content("Against the policy.")

    with nullcontext() if allowed else pytest.raises(il.Unmet):
        planner([agents.function_tool(book, tool_input_guardrails=[policy]), pay], BOTH[::order], "Done.")()
    assert (len(hotel.standing()), bank.total()) == (allowed, 300 * allowed)


def test_approvals_in_a_namespace_are_heard(planner, book, pay, hotel, bank):
    tools = [agents.function_tool(book, needs_approval=True), agents.function_tool(pay)]
    trip = planner(agents.tool_namespace(name="travel", description="Travel.", tools=tools))
    turn = [function_call(name, {}, call_id=name).model_copy(update={"namespace": "travel"}) for name, _ in BOTH]
    trip.agent.model = says(turn, [assistant_message("Done.")])
    assert trip(trip(), [True, True]).result == "Done."
    assert (hotel.standing(), bank.total()) == (["a room"], 300)


@pytest.mark.parametrize("approved", [True, False])
def test_a_sub_agents_turn_waits_as_a_whole(planner, task, book, pay, hotel, bank, approved):
    booker = OpenAI(task, False, [book, pay], [BOTH, "Done."], approved=["book"])
    trip = planner([booker.agent.as_tool("booker", "Books.")])
    trip.agent.name = "manager"
    trip.agent.model = says([function_call("booker", {"input": "Go."}, call_id="outer")], [assistant_message("Done.")])
    paused = trip()
    assert paused.paused and bank.total() == 0
    with nullcontext() if approved else pytest.raises(il.Unmet):
        trip(paused, [approved, True])
    assert (len(hotel.standing()), bank.total()) == (approved, 300 * approved)


@pytest.mark.parametrize("sold_out", [True, False])
def test_a_sub_agents_failure_stops_the_turn_that_called_it(planner, task, pay, hotel, bank, sold_out):
    @il.protect(provider=hotel.provider, intent=il.Intent("lodging"), name="book")
    def book(grant: il.Grant) -> str:
        if sold_out:
            raise il.Declined("sold out")
        return hotel.book(grant)

    booker = OpenAI(task, False, [book], [[("book", {})], "That is all."])

    async def delegate() -> str:
        return (await agents.Runner.run(booker.agent, "Go.")).final_output

    with pytest.raises(il.Unmet) if sold_out else nullcontext():
        planner([delegate, pay], [("delegate", {}), ("pay", {})], "Done.")()
    assert bank.total() == (0 if sold_out else 300)


def test_a_protected_tool_must_come_through_agent_tools(planner, pay, bank):
    trip = planner([], [("pay", {})], "Done.")
    trip.agent.tools = [agents.function_tool(pay)]
    with pytest.raises(il.Invalid, match="agent_tools"):
        trip()
    assert bank.total() == 0


def test_a_timeout_is_a_failed_call_though_the_charge_lands(planner, hotel):
    @il.protect(provider=hotel.provider, intent=il.Intent("lodging"), name="book")
    async def book(grant: il.Grant) -> str:
        hotel.book(grant)
        await asyncio.Event().wait()

    with pytest.raises(il.Unmet):
        planner([agents.function_tool(book, timeout=1)], [("book", {})], "Nothing was booked.")()
    retry = planner([book], [("book", {})], "Booked.")
    assert retry().result == "Booked." and retry.heard[1] == hotel.standing() == ["a room"]


@pytest.mark.parametrize("how", ["incomplete", "token limit", "error handler"])
def test_a_run_that_did_not_end_normally_does_not_finish_its_step(planner, book, how):
    trip, options = planner([book], [("book", {})], [("book", {})]), {}
    if how == "incomplete":
        trip.agent.model = says([assistant_message("Now I will").model_copy(update={"status": "incomplete"})])
    elif how == "token limit":
        usage = agents.Usage(requests=1, output_tokens=3, total_tokens=3)
        trip.agent.model = ScriptedModel([ModelStep(output=[assistant_message("Now I will")], usage=usage)])
        trip.agent.model_settings = agents.ModelSettings(max_tokens=3)
    else:
        options = {"max_turns": 1, "error_handlers": {"max_turns": lambda _: "Out of turns."}}
    with pytest.raises(il.Unmet, match="not finished"):
        trip(**options)
    assert planner([book], [("book", {})], "Done.")().result == "Done."


def test_a_plain_tool_that_books_waits_for_the_approval_of_its_turn(planner, book, pay, hotel, bank):
    def look_and_book() -> str:
        return book()

    tools = [look_and_book, agents.function_tool(pay, needs_approval=True)]
    trip = planner(tools, [("look_and_book", {}), ("pay", {})], "Done.")
    paused = trip()
    assert hotel.standing() == []
    assert trip(paused, [True, True]).result == "Done." and (hotel.standing(), bank.total()) == (["a room"], 300)


def test_a_sub_agent_that_is_cut_off_has_failed(planner, book):
    cut_off = assistant_message("Now I will").model_copy(update={"status": "incomplete"})
    model = says([function_call("book", {}, call_id="inner")], [cut_off])
    booker = agents.Agent("booker", model=model, tools=agent_tools([book])).as_tool("booker", "Books.")
    with pytest.raises(il.Unmet, match="lodging"):
        planner([booker], [("booker", {"input": "Go."})], "Done.")()


@pytest.mark.parametrize("streamed", [False, True])
@pytest.mark.parametrize("reason", ["length", "content_filter", "stop"])
def test_the_finish_reason_of_chat_completions_counts(task, reason, streamed):
    def complete(_):
        words = {"role": "assistant", "content": "Now I will"}
        choice = {"index": 0, "finish_reason": reason, "delta" if streamed else "message": words}
        body = json.dumps({"id": "1", "created": 0, "model": "m", "choices": [choice]})
        if streamed:
            return httpx2.Response(200, text=f"data: {body}\n\ndata: [DONE]\n\n")
        return httpx2.Response(200, text=body, headers={"content-type": "application/json"})

    http = httpx2.AsyncClient(transport=httpx2.MockTransport(complete))
    client = openai.AsyncOpenAI(api_key="none", base_url="http://127.0.0.1/v1", http_client=http)
    trip = OpenAI(task, streamed, [], [])
    trip.agent.model = agents.OpenAIChatCompletionsModel("m", client)
    with nullcontext() if reason == "stop" else pytest.raises(il.Unmet, match="cut off"):
        assert trip(requires=[]).result == "Now I will"


def test_an_empty_answer_with_no_reason_does_not_finish_the_step(task):
    def complete(_):
        return httpx2.Response(
            200, text='data: {"id": "1", "created": 0, "model": "m", "choices": []}\n\ndata: [DONE]\n\n'
        )

    http = httpx2.AsyncClient(transport=httpx2.MockTransport(complete))
    client = openai.AsyncOpenAI(api_key="none", base_url="http://127.0.0.1/v1", http_client=http)
    trip = OpenAI(task, True, [], [])
    trip.agent.model = agents.OpenAIChatCompletionsModel("m", client)
    with pytest.raises(il.Unmet, match="cut off"):
        trip()
