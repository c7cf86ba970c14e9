#!/usr/bin/env python3
"""A node gathers two calls of `arun_graph`. One books a room, and the other a flight, whose guard asks. Each first looks
up a price. The room's lookup is the faster before the question, and the slower after the yes.

Right: the flight is booked. In the control the room's lookup is always the faster."""

import asyncio

from kit import CONTROL, State, check, il, main, thread, tool, worker


async def story(ledger):
    from langgraph.checkpoint.memory import InMemorySaver
    from langgraph.graph import START, StateGraph
    from langgraph.types import Command, interrupt

    from intentledger.langgraph import arun_graph

    def graph_of(node, saver=None):
        return StateGraph(State).add_node("node", node).add_edge(START, "node").compile(saver)

    async def step(kind, state, **guard):
        book = tool("book", il.Intent(kind), request=lambda: {"trip": "trip", "what": kind}, **guard)

        async def node(state):
            await asyncio.to_thread(book, state["cents"])

        await asyncio.sleep(0.3 if kind == slow else 0)
        await arun_graph(ledger, graph_of(node), state, task="trip", step=kind, result=str)

    async def both(state):
        await asyncio.gather(step("room", state), step("flight", state, before=lambda: interrupt("flight")))

    graph, config, slow = graph_of(both, InMemorySaver()), thread(), "flight"
    (question,) = (await graph.ainvoke({"cents": 300}, config))["__interrupt__"]
    slow = "flight" if CONTROL else "room"
    check("__interrupt__" not in await graph.ainvoke(Command(resume={question.id: True}), config), "it asks again")


def scenario(rig):
    async def run():
        async with il.AsyncLedger() as ledger:
            await story(ledger)

    worker.connect()
    asyncio.run(run())
    if (booked := [sale["what"] for sale in rig.shop.standing("trip", "book")]) != ["room", "flight"]:
        return f"both steps are done, with {booked} booked and {len(rig.listed('trip'))} listed"


main(scenario)
