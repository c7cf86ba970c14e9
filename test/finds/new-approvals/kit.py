"""The client finds' rig, with protected tools at its shop and a scripted agent. Import this before the SDK."""

import asyncio
import sys
import threading
import uuid
from pathlib import Path
from typing import TypedDict

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "clients"))
from lib import shop, worker
from lib.rig import CONTROL, SDKS, Host, check, in_each, main

import intentledger as il

__all__ = ["CONTROL", "SDKS", "Host", "check", "il", "in_each", "main", "shop", "worker"]

ROOM, PAYMENT = il.Intent("lodging"), il.Intent("payment")
JOB = {"messages": [("user", "Please see to it.")]}


def protect(purpose, intent=None, **options):
    provider, usual = ("hotel", ROOM) if purpose == "book" else ("bank", PAYMENT)
    options = {"provider": provider, "currency": "usd", "request": lambda: {"trip": "trip"}} | options
    return il.protect(intent=intent or usual, purpose=purpose, **options)


def tool(purpose, intent=None, **options):
    """A protected function whose one argument is its amount, unless the options give another."""

    def call(grant: il.Grant, cents: int = 0) -> dict:
        """Calls the shop."""
        return worker.send(grant)

    call.__name__ = options.pop("called", purpose)
    return protect(purpose, intent, **({"amount": lambda cents: cents} | options))(call)


def outcome(work, *args, **options):
    """What it returns, or the error that it raises."""
    try:
        result = work(*args, **options)
    except (il.LedgerError, ConnectionError) as error:
        result = error
    print(f"  {result!r}"[:300])
    return result


def pause_nodes(rig, seconds):
    """Stops the nodes, and returns at once."""
    for node in rig.cluster.nodes:
        rig.cluster.pause(node)
        threading.Timer(seconds, rig.cluster.resume, [node]).start()


def thread():
    return {"configurable": {"thread_id": uuid.uuid4().hex}}


def agent(tools, asks, choose):
    """A LangChain agent. `choose` takes the answers so far, and returns the next calls as (name, arguments)."""
    from langchain.agents import create_agent
    from langchain.agents.middleware import HumanInTheLoopMiddleware
    from langchain_core.language_models import BaseChatModel
    from langchain_core.messages import AIMessage
    from langchain_core.outputs import ChatGeneration, ChatResult
    from langgraph.checkpoint.memory import InMemorySaver

    class Model(BaseChatModel):
        _llm_type = "scripted"

        def bind_tools(self, tools, **_):
            return self

        def _generate(self, messages, *_, **__):
            answers = [message.content for message in messages if message.type == "tool"]
            if answers:
                print(f"  the model reads {answers[-1]!r}")
            calls = [{"id": uuid.uuid4().hex, "name": name, "args": args} for name, args in choose(answers)]
            return ChatResult(generations=[ChatGeneration(message=AIMessage("That is all.", tool_calls=calls))])

    middleware = [HumanInTheLoopMiddleware(dict.fromkeys(asks, True))]
    return create_agent(Model(), tools, middleware=middleware, checkpointer=InMemorySaver())


def answer(*decisions):
    from langgraph.types import Command

    return Command(resume={"decisions": [{"type": decision} for decision in decisions]})


class State(TypedDict):
    cents: int


def chain(*works):
    """A graph with one node for each function of its state."""
    from langgraph.checkpoint.memory import InMemorySaver
    from langgraph.graph import START, StateGraph

    def node_of(work):
        def node(state):
            work(state)

        return node

    nodes = [(f"node-{i}", node_of(work)) for i, work in enumerate(works)]
    return StateGraph(State).add_sequence(nodes).add_edge(START, "node-0").compile(InMemorySaver())


def pydantic_agent(tools, asks, choose, task="trip"):
    """As `agent`, in Pydantic AI. Gives a function that makes a fresh run, or answers one that has paused."""
    import pydantic_ai as ai
    from pydantic_ai.models.function import FunctionModel

    from intentledger.pydantic_ai import run_agent

    async def respond(messages, _):
        answers = [str(part.content) for m in messages for part in m.parts if part.part_kind == "tool-return"]
        if answers:
            print(f"  the model reads {answers[-1]!r}")
        return ai.ModelResponse([ai.ToolCallPart(*call) for call in choose(answers)] or [ai.TextPart("That is all.")])

    tools = [ai.Tool(function, requires_approval=function.__name__ in asks) for function in tools]
    made = ai.Agent(FunctionModel(respond), tools=tools, output_type=[str, ai.DeferredToolRequests])

    async def run(paused=None, yes=True):
        options = {"task": task, "step": "agent", "requires": []}
        if paused:
            approvals = {call.tool_call_id: yes for call in paused.native.output.approvals}
            options["message_history"] = paused.native.all_messages()
            options["deferred_tool_results"] = ai.DeferredToolResults(approvals=approvals)
        async with il.AsyncLedger() as ledger:
            return await run_agent(ledger, made, None if paused else "Please see to it.", **options)

    return lambda *args: outcome(asyncio.run, run(*args))


def run_graph(ledger, graph, given, config, **options):
    """As the adapter's, but an answer is given to the question that the thread has open."""
    from langgraph.types import Command

    from intentledger import langgraph

    if isinstance(given, Command) and (questions := graph.get_state(config).interrupts):
        given = Command(resume={questions[0].id: given.resume})
    return langgraph.run_graph(ledger, graph, given, config, **options)
