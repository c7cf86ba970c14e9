"""LangChain's `create_agent`, which replaces LangGraph's deprecated `create_react_agent`, under `run_graph`. It takes no `tool_node`.
A turn books and pays. The booking is over the budget, or a person rejects it through HumanInTheLoopMiddleware.
Right: the card is not charged and the step is not finished, or `run_graph` refuses the graph."""

import uuid

import intentledger as il
from langchain.agents import create_agent
from langchain.agents.middleware import HumanInTheLoopMiddleware
from langchain_core.language_models.fake_chat_models import GenericFakeChatModel
from langchain_core.messages import AIMessage
from langgraph.checkpoint.memory import InMemorySaver

from kit import answering, ASK, Shop, agent, control, invoke, name, play, refused, serving, show, thread, verdict

TURN = [("book", {"hotel": "Harbour"}), ("pay", {"cents": 36000})]


class Model(GenericFakeChatModel):
    def bind_tools(self, *_, **__):
        return self


def world(trip, limit):
    inn, bank = Shop(f"inn-{trip}"), Shop(f"bank-{trip}")
    ledger = serving(inn.provider(), bank.provider())
    ledger.set_task(name(trip), budgets={"hotels": limit})

    @il.protect(
        provider=inn.name, intent=il.Intent("lodging"), budget="hotels", amount=36000, name="book", currency="usd"
    )
    def book(grant, hotel: str) -> str:
        """Book the hotel."""
        return inn.act(grant.token, hotel)

    @il.protect(
        provider=bank.name,
        intent=il.Intent("payment"),
        amount=lambda cents: cents,
        name="pay",
        purpose="charge",
        currency="usd",
    )
    def pay(grant, cents: int) -> str:
        """Charge the card."""
        return bank.act(grant.token, "charged", cents)

    return ledger, inn, bank, [book, pay]


def scenario(trip, limit, *middleware):
    ledger, inn, bank, tools = world(trip, limit)
    calls = [{"id": uuid.uuid4().hex, "name": tool, "args": args} for tool, args in TURN]
    model = Model(messages=iter([AIMessage("", tool_calls=calls), AIMessage("That is all.")]))
    graph, config = create_agent(model, tools, middleware=middleware, checkpointer=InMemorySaver()), thread()
    got = invoke(ledger, graph, trip, "hotel", ASK, config)
    if middleware:
        got = invoke(
            ledger, graph, trip, "hotel", answering(graph, config, {"decisions": [{"type": "reject"}]}), config
        )
    return inn.standing(), bank.cents(), got


def main():
    ledger, _inn, bank, tools = world("own-graph", 50000)
    got = invoke(ledger, agent(tools, TURN, "Done."), "own-graph", "hotel")
    control(bank.cents() == 36000, f"a graph with tool_node gave {show(got)}")
    seen = {
        "over the budget": scenario("over", 10000),
        "rejected by a person": scenario("rejected", 50000, HumanInTheLoopMiddleware({"book": True})),
    }
    right = all(cents == 0 and refused(got) for _, cents, got in seen.values())
    verdict(right, "; ".join(f"{k}: booked {r}, charged {c}, told {show(g)}" for k, (r, c, g) in seen.items()))


play(main)
