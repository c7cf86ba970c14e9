"""A model that takes over from another is like a retry: by ending its work, it keeps the charge that it was shown.

A model that has heard of the first charge wants its second for itself, and cannot finish without it.
"""

from contextlib import nullcontext
from typing import Annotated

import agents
import pytest
from agents.extensions.handoff_filters import remove_all_tools
from langchain_core.messages import AIMessage
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.prebuilt import InjectedState, tools_condition
from langgraph.types import Command
from scripted_agents import OpenAI, Pydantic

import intentledger as il
from intentledger.langgraph import run_graph, tool_node
from intentledger.openai_agents import agent_tools

FIRST, SECOND = ("pay", {"cents": 300}), ("pay", {"cents": 320})


@pytest.fixture
def charges():
    return []


@pytest.fixture
def pay(hotel, charges):
    @il.protect(provider=hotel.provider, intent=il.Intent("payment"), name="pay", purpose="charge", currency="usd")
    def pay(grant, cents: int) -> str:
        """Charge the card."""
        charges.append(cents)
        return hotel.book(grant, str(cents))

    return pay


def unmet_if(is_unmet):
    return pytest.raises(il.Unmet) if is_unmet else nullcontext()


def graph_of(tools, *script, ids=""):
    turns = enumerate(script)

    def model(_):
        number, turn = next(turns)
        if isinstance(turn, str):
            return {"messages": [AIMessage(turn)]}
        calls = [{"id": f"{ids}{number}-{i}", "name": name, "args": args} for i, (name, args) in enumerate(turn)]
        return {"messages": [AIMessage("", tool_calls=calls)]}

    builder = StateGraph(MessagesState).add_node(model).add_node("tools", tool_node(tools)).add_edge(START, "model")
    return builder.add_conditional_edges("model", tools_condition).add_edge("tools", "model").compile()


@pytest.mark.parametrize("ids", ["", "other"], ids=["ids that repeat", "other ids"])
@pytest.mark.parametrize("way", ["beside the charge", "after it", "with its answer"])
def test_a_graphs_handoff(ledger, task, pay, charges, way, ids):
    def transfer(state: Annotated[dict, InjectedState]):
        """Hand over to billing."""
        passed_on = {"messages": state["messages"][:-1]} if way == "with its answer" else None
        return Command(goto="billing", graph=Command.PARENT, update=passed_on)

    script = [[FIRST, ("transfer", {})]] if way == "beside the charge" else [[FIRST], [("transfer", {})]]
    builder = StateGraph(MessagesState).add_node("sales", graph_of([pay, transfer], *script), destinations=("billing",))
    graph = builder.add_node("billing", graph_of([pay], [SECOND], "Paid.", ids=ids)).add_edge(START, "sales").compile()
    with unmet_if(way == "with its answer"):
        run_graph(ledger, graph, {"messages": [("user", "Pay.")]}, task=task, step="pay", requires=[])
    assert charges == [300]


@pytest.mark.parametrize("input_filter", [None, remove_all_tools])
def test_a_handoff_of_the_openai_agents_sdk(task, pay, charges, input_filter):
    run = OpenAI(task, False, [pay], [[FIRST], [("transfer_to_billing", {})], [SECOND], "Paid."])
    billing = agents.Agent("billing", model=run.agent.model, tools=agent_tools([pay]))
    run.agent.handoffs = [agents.handoff(billing, input_filter=input_filter)]
    with unmet_if(input_filter is None):
        run()
    assert charges == [300]


@pytest.mark.parametrize("fails", [False, True])
def test_a_sub_agent_that_has_charged(task, pay, charges, fails):
    def overloaded(_):
        raise RuntimeError("the model is overloaded")

    clerk = OpenAI(task, False, [pay], [[FIRST], overloaded if fails else "Paid.", [SECOND], "Paid."]).agent
    run = OpenAI(task, False, [], [[("clerk", {"input": "Pay."})], [("clerk", {"input": "Pay."})], "Paid."])
    run.agent.tools = agent_tools([clerk.as_tool("clerk", "Pays.")])
    with unmet_if(not fails):
        run()
    assert charges == [300]


@pytest.mark.parametrize("framework", [OpenAI, Pydantic])
def test_a_pause_does_not_make_a_model_forget_its_first_charge(task, pay, charges, framework):
    run = framework(task, False, [pay], [[FIRST], [SECOND], "Paid."], approved=["pay"])
    second = run(run(), [True])
    assert second.paused
    with pytest.raises(il.Unmet):
        run(second, [True])
    assert charges == [300]
