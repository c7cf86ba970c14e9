"""A LangGraph worker: `python -m examples.langgraph.agent HOTEL with|without TRIP`."""

import sys
from collections.abc import Callable
from typing import Any

from langchain_core.language_models.fake_chat_models import GenericFakeChatModel
from langchain_core.messages import AIMessage
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.prebuilt import ToolNode, tools_condition

from examples.python import hotels
from examples.python.kill_and_retry import book_unprotected
from intentledger import Intent, Ledger
from intentledger.langgraph import run_graph, tool_node


def build(tools: ToolNode, tool: Callable[..., Any], hotel: str) -> Any:
    call = {"id": "1", "name": tool.__name__, "args": {"hotel": hotel, **hotels.STAY}}
    model = GenericFakeChatModel(messages=iter([AIMessage("", tool_calls=[call]), AIMessage("You have a room.")]))
    graph = StateGraph(MessagesState)
    graph.add_node("model", lambda state: {"messages": [model.invoke(state["messages"])]})
    graph.add_node("tools", tools)
    graph.add_edge(START, "model")
    graph.add_conditional_edges("model", tools_condition)
    graph.add_edge("tools", "model")
    return graph.compile()


def main(hotel: str, mode: str, trip: str) -> None:
    ask = {"messages": [("user", "Find me a hotel for 3 to 6 May.")]}
    if mode == "without":
        build(ToolNode([book_unprotected]), book_unprotected, hotel).invoke(ask)
        return
    with Ledger() as ledger:
        for provider in hotels.PROVIDERS:
            ledger.set_provider(provider)
            ledger.serve(provider)
        graph = build(tool_node([hotels.book_hotel]), hotels.book_hotel, hotel)
        run_graph(ledger, graph, ask, task=trip, step="hotel", requires=[Intent("lodging")], lease=2)


if __name__ == "__main__":
    main(*sys.argv[1:])
