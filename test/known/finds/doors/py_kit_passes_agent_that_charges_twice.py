"""Python testing kit: a crashed run is unwound, and saves what a real crash loses. So the kit passes an agent that
charges twice.

A LangGraph graph makes an order number in one node, and charges under that task in the next. It keeps its state in
SQLite, with `durability="exit"`, and a retry resumes the thread. Each run makes its own graph and connection, as
testing.md asks. The kit's crash is an exception, on which LangGraph saves its checkpoint. So the number looks stable
at all three points. Killed after its call on three real nodes, the agent charges twice.

Right: the kit shows the double charge (K35; testing.md, "The testing kit shows whether yours do"), as the TypeScript
kit would, which runs no clean-up. `--control` has `durability="sync"`, which is safe in both."""

from lib.rig import CONTROL, forget_witness, main, need, ports, with_python

with_python("langgraph>=1.3,<2", "langgraph-checkpoint-sqlite")
import os
import signal
import sys
import uuid
from typing import TypedDict

import intentledger as il
from intentledger.testing import LocalLedger, _node
from langgraph.checkpoint.sqlite import SqliteSaver
from langgraph.graph import START, StateGraph
from lib.pykit import fencing, shop


class State(TypedDict, total=False):
    order: str
    receipt: str


def agent(ledger, job, path, dies=False):
    def charge(grant):
        receipt = shop("sell", key=grant.token, job=job)
        if dies:
            os.kill(os.getpid(), signal.SIGKILL)
        return receipt

    def number(state):
        return {"order": f"order-{uuid.uuid4()}"}

    def pay(state):
        return {
            "receipt": ledger.run(
                state["order"],
                "pay",
                lambda a: a.perform(il.Intent("payment"), charge, provider="card").receipt,
                lease=1,
            )
        }

    with SqliteSaver.from_conn_string(path) as saver:
        graph = StateGraph(State).add_sequence([number, pay]).add_edge(START, "number").compile(checkpointer=saver)
        config = {"configurable": {"thread_id": "basket-1"}}
        graph.invoke(None if graph.get_state(config).next else {}, config, durability="sync" if CONTROL else "exit")


def worker(path, how):
    with il.Ledger(os.environ["INTENTLEDGER_ADDR"]) as ledger:
        ledger.set_provider(fencing("card"))
        ledger.serve(fencing("card"))
        agent(ledger, "real", path, dies=how == "dies")


def scenario(rig):
    rig.cluster()
    books, kit = rig.shop(), {}
    os.environ["INTENTLEDGER_BIN"] = str(rig.binary)
    for point in ("before_call", "after_call", "after_commit"):
        port = ports(2)
        _node._free_port_pair = lambda: port  # The kit would pick any port.
        rig.callback(forget_witness, port + 1)
        with LocalLedger() as local:
            local.serve(fencing("card"))
            local.crash_and_retry(
                lambda ledger, _: agent(ledger, point, str(rig.folder / f"{point}.db")), 1, 2, at=point
            )
        kit[point] = len(books.sold(job=point))
    for how in ("dies", "retry"):
        rig.run(
            [sys.executable, os.path.abspath(__file__), "worker", rig.folder / "real.db", how, *sys.argv[1:]],
            dies=how == "dies",
        )
    real = len(books.sold(job="real"))
    need(real, "the real agent charged nothing")
    seen = f"charges in the kit: {kit}; after a real kill at after_call: {real}"
    print(seen)
    return seen if real != kit["after_call"] else None


if sys.argv[1:2] == ["worker"]:
    worker(*sys.argv[2:4])
else:
    main(scenario)
