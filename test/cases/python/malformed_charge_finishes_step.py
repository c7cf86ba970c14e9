"""LangGraph: a run books a room. Its next turn has only the charge, whose arguments are not valid JSON, so the message has
no `tool_calls` and the graph ends. The job runs again, with a model that makes both calls.
Right: no run ends as done with the room unpaid, as when the charge's arguments do not fit its schema."""

import uuid

import intentledger as il
from intentledger.langgraph import tool_node
from langchain_core.messages import AIMessage
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.prebuilt import tools_condition

from kit import Shop, control, invoke, play, refused, serving, show, verdict


def calling(**arguments):
    """A message in OpenAI's form, with each tool's arguments as text. LangChain parses them."""
    calls = [
        {"id": uuid.uuid4().hex, "function": {"name": tool, "arguments": text}} for tool, text in arguments.items()
    ]
    return AIMessage("", additional_kwargs={"tool_calls": calls})


def world(trip):
    inn, bank = Shop(f"{trip}-inn"), Shop(f"{trip}-bank")
    ledger = serving(inn.provider(), bank.provider())

    @il.protect(provider=inn.name, intent=il.Intent("lodging"), name="book")
    def book(grant, hotel: str) -> str:
        """Book the hotel."""
        return inn.act(grant.token, hotel)

    @il.protect(provider=bank.name, intent=il.Intent("payment"), name="pay", purpose="charge", currency="usd")
    def pay(grant, cents: int) -> str:
        """Charge the card."""
        return bank.act(grant.token, "charged", cents)

    def run(*turns):
        """The model says each of `turns`, and then "Done."."""
        turns = iter(turns)
        builder = StateGraph(MessagesState).add_node("tools", tool_node([book, pay]))
        builder.add_node("model", lambda state: {"messages": [next(turns, AIMessage("Done."))]})
        builder.add_edge(START, "model").add_conditional_edges("model", tools_condition).add_edge("tools", "model")
        return invoke(ledger, builder.compile(), trip, "trip")

    return inn, bank, run


def scenario(trip, charge):
    """What each run gave, and what the card had paid by then."""
    _, bank, run = world(trip)
    first = run(calling(book='{"hotel": "Harbour"}'), calling(pay=charge)), bank.cents()
    return first, (run(calling(book='{"hotel": "Harbour"}'), calling(pay='{"cents": 300}')), bank.cents())


def main():
    runs = scenario("sound", '{"cents": 300}')
    control(runs == (("Done.", 300),) * 2, f"a sound run and its repeat gave {show(runs)}")
    runs = scenario("malformed", "{'cents': 300}")
    right = all(cents == 300 or (refused(got) and not cents) for got, cents in runs)
    verdict(right, "; then ".join(f"told {show(got)} with {cents} charged" for got, cents in runs))


play(main)
