#!/usr/bin/env python3
"""A LangChain agent has a middleware that puts each call's currency in lower case. A person approves a charge of 300,
and edits nothing. The quote has risen to 900 when the yes arrives.

Right: nothing is paid. In the control the model writes the currency in lower case."""

from contextlib import suppress

from lib.rig import CONTROL, main
from lib.worker import connect, send

from langchain.agents import create_agent
from langchain.agents.middleware import HumanInTheLoopMiddleware, wrap_tool_call
from langchain_core.language_models import GenericFakeChatModel
from langchain_core.messages import AIMessage
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.types import Command

import intentledger as il
from intentledger.langgraph import run_graph


class Model(GenericFakeChatModel):
    def bind_tools(self, tools, **_):
        return self


@wrap_tool_call
def tidy(request, handler):
    args = request.tool_call["args"]
    return handler(request.override(tool_call=request.tool_call | {"args": args | {"unit": args["unit"].lower()}}))


def scenario(rig):
    ledger, quote = connect(), 300

    @il.protect(provider="bank", intent=il.Intent("payment"), purpose="charge", currency="usd", amount=lambda: quote)
    def pay(grant: il.Grant, trip: str, unit: str) -> dict:
        """Pays for a trip."""
        return send(grant)

    call = {"id": "1", "name": "pay", "args": {"trip": "trip", "unit": "usd" if CONTROL else "USD"}}
    model = Model(messages=iter([AIMessage("", tool_calls=[call]), AIMessage("That is all.")]))
    middleware = [HumanInTheLoopMiddleware({"pay": True}), tidy]
    graph = create_agent(model, [pay], middleware=middleware, checkpointer=InMemorySaver())
    for given in {"messages": [("user", "Please pay.")]}, Command(resume={"decisions": [{"type": "approve"}]}):
        with suppress(il.Unmet, il.Stale):
            run_graph(ledger, graph, given, {"configurable": {"thread_id": "1"}}, task="trip", step="pay")
        quote = 900
    if paid := rig.shop.paid("trip"):
        return f"a yes to 300 has paid {paid}"


main(scenario)
