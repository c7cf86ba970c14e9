"""A LangGraph agent on Procrastinate, a job queue in PostgreSQL. `python -m examples.travel.service` is one worker."""

import os
import random
import time
import uuid
from contextlib import suppress
from typing import Any

import procrastinate
from langchain_core.messages import AIMessage
from langchain_core.runnables import RunnableConfig
from langgraph.checkpoint.postgres import PostgresSaver
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.prebuilt import tools_condition

import intentledger as il
from intentledger.langgraph import run_graph, tool_node

from .providers import ledger
from .tools import WHOLE_TRIP, adjust_card, book_hotel, cancel_trip, capture_card, hold_card

DSN = os.environ["DSN"]
app = procrastinate.App(connector=procrastinate.PsycopgConnector(conninfo=DSN, min_size=1, max_size=3))


class State(MessagesState):
    trip: dict[str, Any]


def model(state: State) -> dict[str, Any]:
    """Scripted. It follows a plan, picks a hotel at random each time, and gives up after four errors."""
    time.sleep(random.random() * 0.2)
    is_new = state["trip"]["request"] == "book"
    plan = ["hold_card", "book_hotel", "capture_card"] if is_new else ["book_hotel", "adjust_card"]
    since = max(i for i, message in enumerate(state["messages"]) if message.type == "human")
    answers: list[Any] = [message for message in state["messages"][since:] if message.type == "tool"]
    todo = [name for name in plan if not any(a.name == name and a.status != "error" for a in answers)]
    if not todo or sum(a.status == "error" for a in answers) >= 4:
        return {"messages": [AIMessage(" | ".join(str(a.content) for a in answers))]}
    args = {"hotel": random.choice(["Harbour", "Quay", "Station"] * 3 + ["Full"])} if todo[0] == "book_hotel" else {}
    return {"messages": [AIMessage("", tool_calls=[{"id": uuid.uuid4().hex, "name": todo[0], "args": args}])]}


builder = StateGraph(State).add_node(model)
builder.add_node("tools", tool_node([hold_card, book_hotel, capture_card, adjust_card]))
builder.add_edge(START, "model").add_conditional_edges("model", tools_condition).add_edge("tools", "model")


def arrange(trip: dict[str, Any]) -> None:
    task, step = trip["id"], trip["request"]
    with PostgresSaver.from_conn_string(DSN) as saver:
        graph = builder.compile(checkpointer=saver)
        # Half of the trips resume their checkpoint. The others start a new conversation on each try.
        thread = f"{task}/{step}" if trip["resumes"] else uuid.uuid4().hex
        config: RunnableConfig = {"configurable": {"thread_id": thread}}
        ask = None if graph.get_state(config).next else {"messages": [("user", step)], "trip": trip}
        run_graph(ledger, graph, ask, config, task=task, step=step, step_input=trip, requires=WHOLE_TRIP, deadline=120)


@app.task(name="trip", retry=procrastinate.RetryStrategy(max_attempts=12, wait=1))
def trip_job(trip: dict[str, Any]) -> None:
    with suppress(il.Undone, il.TaskClosed):  # No retry can change these.
        if trip["request"] == "cancel":
            ledger.run(trip["id"], "cancel", cancel_trip)
        else:
            arrange(trip)


if __name__ == "__main__":
    app.run_worker(concurrency=4, update_heartbeat_interval=1, stalled_worker_timeout=6, fetch_job_polling_interval=0.5)
