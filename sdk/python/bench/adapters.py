"""The time that each adapter adds to a protected call: `python sdk/python/bench/adapters.py`, with a cluster running.
Name frameworks after it, such as `langgraph`, to time only those.

A run has a scripted model make CALLS protected calls, one or two a turn. It is timed with the adapter, and with the
bare framework inside a plain `ledger.run`, in turn. Both pay for the framework, the claim and the commit.
"""

import asyncio
import itertools
import os
import statistics
import sys
import time
import uuid

import agents
import pydantic_ai
from agents.testing import ScriptedModel, assistant_message, function_call
from langchain_core.messages import AIMessage
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.prebuilt import ToolNode, tools_condition
from pydantic_ai.messages import ModelResponse, TextPart, ToolCallPart
from pydantic_ai.models.function import FunctionModel
from temporalio.testing import ActivityEnvironment

import intentledger as il
from intentledger import langgraph, openai_agents
from intentledger.pydantic_ai import run_agent
from intentledger.temporal import as_step

CALLS, RUNS, WARM_UP = 4, 100, 10


@il.protect(provider="bench", intent=lambda guest: il.Intent("lodging", guest))
async def book(grant: il.Grant, guest: str, note: str) -> str:
    """Books a room."""
    return "booked"


def with_openai_agents(turns, adapted):
    script = [[function_call("book", args, call_id=args["guest"]) for args in turn] for turn in turns]
    script.append([assistant_message("Done.")])
    tools = openai_agents.agent_tools([book]) if adapted else [agents.function_tool(book)]
    agent = agents.Agent("planner", model=ScriptedModel(script), tools=tools)
    return (openai_agents.run_agent if adapted else agents.Runner.run), agent, "Go."


def with_pydantic_ai(turns, adapted):
    script = iter([*([ToolCallPart("book", args) for args in turn] for turn in turns), [TextPart("Done.")]])

    async def respond(*_):
        return ModelResponse(next(script))

    agent = pydantic_ai.Agent(FunctionModel(respond), tools=[book], name="planner")
    return (run_agent if adapted else pydantic_ai.Agent.run), agent, "Go."


class BareToolNode(ToolNode):
    """Within an attempt every ToolNode is adapted, so this one goes back to LangGraph's own method."""

    _arun_one = langgraph._tools._arun_one


def with_langgraph(turns, adapted):
    script = iter([*([{"id": args["guest"], "name": "book", "args": args} for args in turn] for turn in turns), []])

    async def model(_):
        return {"messages": [AIMessage("", tool_calls=next(script))]}

    builder = StateGraph(MessagesState).add_node(model).add_edge(START, "model")
    builder.add_node("tools", (ToolNode if adapted else BareToolNode)([book]))
    graph = builder.add_conditional_edges("model", tools_condition).add_edge("tools", "model").compile()
    return (langgraph.arun_graph if adapted else type(graph).ainvoke), graph, {"messages": [("user", "Go.")]}


def with_temporal(turns, adapted):
    async def activity():
        for turn in turns:
            await asyncio.gather(*(book(**args) for args in turn))

    async def run(ledger, work, environment, **names):
        await environment.run(as_step(ledger, **names)(work))

    return (run if adapted else lambda work, environment: environment.run(work)), activity, ActivityEnvironment()


FRAMEWORKS = {
    "openai-agents": with_openai_agents,
    "pydantic-ai": with_pydantic_ai,
    "langgraph": with_langgraph,
    "temporal": with_temporal,
}


async def ms_a_call(ledger, framework, size, width, adapted):
    calls = [{"guest": str(i), "note": "x" * size} for i in range(CALLS)]
    run, agent, given = framework([calls[i : i + width] for i in range(0, CALLS, width)], adapted)
    task = uuid.uuid4().hex

    async def bare(_):
        await run(agent, given)

    began = time.perf_counter()
    await (
        run(ledger, agent, given, task=task, step="hotel", requires=[]) if adapted else ledger.run(task, "hotel", bare)
    )
    elapsed = time.perf_counter() - began
    assert len(await ledger.effects(task)) == CALLS
    return elapsed * 1000 / CALLS


async def main():
    async with il.AsyncLedger() as ledger:
        await ledger.set_provider(il.Provider("bench"))
        for name in sys.argv[1:] or FRAMEWORKS:
            framework = FRAMEWORKS[name]
            for width, size in itertools.product((1, 2), (256, 100_000)):
                times = {False: [], True: []}
                for i in range(RUNS + WARM_UP):
                    for adapted in sorted(times, reverse=i % 2 == 1):
                        times[adapted].append(await ms_a_call(ledger, framework, size, width, adapted))
                bare, adapted = (statistics.median(samples[WARM_UP:]) for samples in times.values())
                print(f"{name:>13} {width} x {size:>6} B: {bare:5.2f} ms bare, {adapted - bare:+.2f} ms")


if __name__ == "__main__":
    os.environ.update(LANGSMITH_TRACING="false", PYDANTIC_AI_NO_VERSION_CHECK="1", PYDANTIC_AI_NO_BANNER="1")
    agents.set_tracing_disabled(True)
    asyncio.run(main())
