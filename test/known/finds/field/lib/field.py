"""What this folder's scripts share. The cluster, the ports and the verdicts are those of
../../python-mcp/lib/rig.py."""

import os
import sys
import warnings
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "python-mcp" / "lib"))
from rig import CONTROL, Cluster, main, need, ports, until, with_sdk  # noqa: F401

os.environ.update(LANGSMITH_TRACING_V2="false", LANGCHAIN_TRACING_V2="false", TEMPORAL_VERSION_CHECK_DISABLED="1")
os.environ.update(NO_PROXY="127.0.0.1,localhost", no_proxy="127.0.0.1,localhost")
with_sdk("langgraph==1.3.6", "pydantic-ai-slim==2.85.0", "temporalio==1.38.0", "stripe==17.2.0")
warnings.simplefilter("ignore")

import intentledger as il


def outcome(work):
    """What `work` returns, or the exception that it raises."""
    try:
        return work()
    except Exception as error:
        return error


class Trip:
    """One task, with a hotel and a bank whose books are the judge. Neither de-duplicates."""

    def __init__(self, cluster, task, before_book=None, before_pay=None):
        self.cluster, self.task, self.ledger = cluster, task, il.Ledger()
        self.rooms, self.charges = {}, {}
        hotel, bank = self._provider("hotel", self.rooms), self._provider("bank", self.charges)

        @il.protect(provider=hotel, intent=il.Intent("lodging"), before=before_book)
        def book(grant, hotel: str) -> str:
            """Book the hotel."""
            self.rooms[grant.token] = hotel
            return hotel

        @il.protect(provider=bank, intent=il.Intent("payment"), amount=lambda cents: cents, before=before_pay)
        def pay(grant, currency: str, cents: int) -> str:
            """Charge the card."""
            self.charges[grant.token] = cents
            return "charged"

        self.book, self.pay = book, pay

    def _provider(self, label, books):
        def cancel(claim):
            books.pop(claim.token, None)
            return il.Finding("cancelled")

        check = il.checks.lookup(lambda claim: books.get(claim.token))
        provider = il.Provider(f"{label}-{self.task}", check=check, cancel=cancel, late_call_bound=60)
        self.ledger.set_provider(provider)
        self.ledger.serve(provider)
        return provider

    def paid(self):
        return sum(self.charges.values())

    def cancel_room(self):
        """In a step of its own, as when the traveller calls the trip off."""
        (token,) = self.rooms
        self.ledger.run(self.task, "call-off", lambda attempt: attempt.cancel(token).state)
        need(not self.rooms, "the room was not cancelled")

    def paid_for_nothing(self):
        return self.paid() and not self.rooms and not self.ledger.get_task(self.task).open


def scripted_graph(tools, turns, saver):
    """The usual loop of a model and `tool_node`. A turn is a final text, or a list of (id, tool, arguments)."""
    from intentledger.langgraph import tool_node
    from langchain_core.messages import AIMessage
    from langgraph.graph import START, MessagesState, StateGraph
    from langgraph.prebuilt import tools_condition

    def model(state):
        turn = turns[min(sum(message.type == "ai" for message in state["messages"]), len(turns) - 1)]
        if isinstance(turn, str):
            return {"messages": [AIMessage(turn)]}
        return {"messages": [AIMessage("", tool_calls=[{"id": i, "name": n, "args": a} for i, n, a in turn])]}

    builder = StateGraph(MessagesState).add_node(model).add_node("tools", tool_node(tools))
    builder.add_edge(START, "model").add_conditional_edges("model", tools_condition).add_edge("tools", "model")
    return builder.compile(checkpointer=saver)


BOOK, PAY = ("book", {"hotel": "Harbour"}), ("pay", {"currency": "eur", "cents": 300})


def invoke(trip, graph, given=None):
    from intentledger.langgraph import run_graph

    given, config = given or {"messages": [("user", "Book and pay.")]}, {"configurable": {"thread_id": trip.task}}
    return outcome(lambda: run_graph(trip.ledger, graph, given, config, task=trip.task, step="trip"))


def resume_after_cancel(cluster, task, saver, wrap=lambda graph: graph, meanwhile=lambda: None):
    """A graph books, and pauses to ask for the charge. The room is cancelled, and then the person says yes."""
    from langgraph.types import Command, interrupt

    trip = Trip(cluster, task, before_pay=lambda cents: interrupt(f"Charge {cents}?"))
    graph = wrap(scripted_graph([trip.book, trip.pay], [[("1", *BOOK)], [("2", *PAY)], "Booked and paid."], saver))
    first = invoke(trip, graph)
    if isinstance(first, (il.LedgerError, TypeError)) and not trip.rooms and not CONTROL:
        return None  # Such a graph may be refused before it acts.
    need(getattr(first, "interrupts", None) and trip.rooms, f"{task}: it did not book and pause: {first!r}")
    meanwhile()
    trip.cancel_room()
    got = invoke(trip, graph, Command(resume=True))
    print(f"{task}: rooms {list(trip.rooms.values())}, charged {trip.paid()}, told {got!r:.120}")
    return f"{task}: {trip.paid()} is charged for no room, unlisted" if trip.paid_for_nothing() else None
