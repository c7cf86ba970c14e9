"""LangGraph: one turn books and pays, and the booking's arguments are not valid JSON. LangChain puts such a call in the
message's `invalid_tool_calls`.
Right: the card is not charged, as when the booking's arguments do not fit its schema."""

import uuid

import intentledger as il
from intentledger.langgraph import tool_node
from langchain_core.messages import AIMessage
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.prebuilt import tools_condition

from kit import Shop, control, invoke, play, serving, show, verdict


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


def scenario(trip, booking):
    inn, bank, run = world(trip)
    got = run(calling(book=booking, pay='{"cents": 300}'))
    return inn.standing(), bank.cents(), got


def main():
    rooms, cents, got = scenario("sound", '{"hotel": "Harbour"}')
    control((rooms, cents) == (["Harbour"], 300), f"a sound turn gave {rooms}, {cents}, {show(got)}")
    rooms, cents, got = scenario("malformed", '{"hotel": Harbour}')
    verdict(cents == 0 or rooms == ["Harbour"], f"booked {rooms}, charged {cents}; told {show(got)}")


play(main)
