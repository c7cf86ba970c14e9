"""A yes with an edit covers what that edit changes, and not a quote that has moved meanwhile."""

import asyncio
from contextlib import suppress

import pydantic_ai
import pytest
import scripted_agents
from answers import Answer, addressed
from langchain.agents.middleware import after_model, wrap_tool_call
from langgraph.types import interrupt
from test_create_agent import ROOM, agent, decide, reviewing

import intentledger as il
from intentledger.langgraph import run_graph
from intentledger.pydantic_ai import run_agent

ASKED = {"cents": 300, "note": "Thanks"}


def in_graph(ledger, task, pay, answer, *middleware):
    graph = agent([pay], [("pay", ASKED)], "Done.", middleware=list(middleware))
    config = {"configurable": {"thread_id": "1"}}
    asked = run_graph(ledger, graph, {"messages": ["Pay."]}, config, task=task, step="pay", requires=[]).interrupts
    return lambda: run_graph(ledger, graph, addressed(answer, asked), config, task=task, step="pay", requires=[])


def by_decision(ledger, task, pay, edit):
    decision = {"type": "edit", "edited_action": {"name": "pay", "args": ASKED | edit}}
    return in_graph(ledger, task, pay, Answer({"decisions": [decision]}), *reviewing("pay"))


def by_middleware(ledger, task, pay, edit):
    @wrap_tool_call
    def change(request, run):
        return run(request.override(tool_call=request.tool_call | {"args": ASKED | edit}))

    return in_graph(ledger, task, pay, decide("approve"), *reviewing("pay"), change)


def by_state(ledger, task, pay, edit):
    @after_model
    def review(state, _):
        if (message := state["messages"][-1]).tool_calls:
            return {
                "messages": [message.model_copy(update={"tool_calls": [message.tool_calls[0] | interrupt("Pay?")]})]
            }
        return None

    return in_graph(ledger, task, pay, Answer({"args": ASKED | edit}), review)


def by_override(ledger, task, pay, edit):
    run = scripted_agents.Pydantic(task, False, [pay], [[("pay", ASKED)], "Done."], approved=["pay"])
    paused = run().native
    yes = {call.tool_call_id: pydantic_ai.ToolApproved(override_args=ASKED | edit) for call in paused.output.approvals}

    async def resume():
        answers, history = pydantic_ai.DeferredToolResults(approvals=yes), paused.all_messages()
        async with il.AsyncLedger() as own:
            await run_agent(own, run.agent, None, message_history=history, deferred_tool_results=answers, **run.step)

    return lambda: asyncio.run(resume())


@pytest.mark.parametrize("rise", [0, 600])
@pytest.mark.parametrize("edit", [{"note": "thanks"}, {"cents": 250}, {"cents": 400}], ids=str)
@pytest.mark.parametrize(
    ("ask", "shape"),
    [
        *(
            (ask, shape)
            for ask in (by_decision, by_middleware, by_state, by_override)
            for shape in ("plain", "from needs")
        ),
        *((ask, "wrapped") for ask in (by_state, by_override)),
    ],
)
def test_an_edit_covers_no_moved_quote(ledger, task, hotel, bank, ask, shape, edit, rise):
    def from_needs(cents, needs):
        return il.total(needs) - 100 + cents + fee

    amount = from_needs if shape == "from needs" else lambda cents: cents + fee

    @il.protect(
        provider=bank.provider,
        intent=il.Intent("payment"),
        purpose="charge",
        currency="usd",
        needs=[ROOM],
        amount=amount,
        name="charge",
    )
    def charge(grant, cents: int, note: str) -> str:
        return bank.charge(grant.token, grant.amount)

    def wrapped(cents: int, note: str) -> str:
        return charge(cents, note)

    pay, fee = wrapped if shape == "wrapped" else charge, 0
    pay.__name__, pay.__doc__ = "pay", "Charges the card."
    ledger.run(
        task,
        "book",
        lambda a: (
            a.perform(
                ROOM, hotel.book, provider=hotel.provider, amount=100, purpose="book", currency="usd", request="a room"
            ).receipt
        ),
    )
    answer, fee = ask(ledger, task, pay, edit), rise
    with suppress(il.Unmet):
        answer()
    assert bank.total() == (0 if rise else edit.get("cents", 300))
