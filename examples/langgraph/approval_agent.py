"""A LangGraph worker with an approval: `python -m examples.langgraph.approval_agent HOTEL TRIP FILE`.

FILE holds the checkpoints. If this worker's thread is paused there, it approves and resumes it.
"""

import sys

from langchain_core.messages import AIMessage
from langgraph.checkpoint.sqlite import SqliteSaver
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.prebuilt import tools_condition
from langgraph.types import Command, interrupt

from examples.python import approved_trip
from examples.python.hotels import book_hotel
from intentledger import Intent, Ledger
from intentledger.langgraph import run_graph, tool_node

pay = approved_trip.payment(before=lambda hotel: interrupt(f"Pay for the {hotel}?"))


def build(hotel: str) -> StateGraph[MessagesState]:
    def model(state: MessagesState) -> MessagesState:
        answers = [message.content for message in state["messages"] if message.type == "tool"]
        if (call := approved_trip.next_call(hotel, answers)) is None:
            return {"messages": [AIMessage("Booked and paid.")]}
        return {"messages": [AIMessage("", tool_calls=[{"id": str(len(answers)), "name": call[0], "args": call[1]}])]}

    builder = StateGraph(MessagesState).add_node(model).add_node("tools", tool_node([book_hotel, pay]))
    return builder.add_edge(START, "model").add_conditional_edges("model", tools_condition).add_edge("tools", "model")


def main(hotel: str, trip: str, saved: str) -> None:
    with Ledger() as ledger, SqliteSaver.from_conn_string(saved) as saver:
        for provider in approved_trip.PROVIDERS:
            ledger.set_provider(provider)
            ledger.serve(provider)
        graph = build(hotel).compile(checkpointer=saver)
        config = {"configurable": {"thread_id": hotel}}  # So the retry starts a conversation of its own.
        answers = {question.id: True for question in graph.get_state(config).interrupts}
        given = Command(resume=answers) if answers else {"messages": [("user", approved_trip.ASK)]}
        run_graph(ledger, graph, given, config, task=trip, step="hotel", requires=[Intent("payment")], lease=2)


if __name__ == "__main__":
    main(*sys.argv[1:])
