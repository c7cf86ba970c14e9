"""A scripted chat model for LangChain, and one delivery of a graph's job."""

import sqlite3
import uuid
from typing import Any

from desk import FOLDER, il, worker
from intentledger.langgraph import run_graph
from langchain_core.language_models import BaseChatModel
from langchain_core.messages import AIMessage
from langchain_core.outputs import ChatGeneration, ChatResult
from langgraph.checkpoint.sqlite import SqliteSaver

ASK = {"messages": [("user", "Arrange my trip.")]}


class Model(BaseChatModel):
    """A turn is a final text, a whole message, or a list of (tool, arguments). The last turn repeats."""

    turns: Any

    @property
    def _llm_type(self):
        return "scripted"

    def bind_tools(self, tools, **_):
        return self

    def _generate(self, messages, *_, **__):
        start = max((i for i, message in enumerate(messages) if message.type == "human"), default=0)
        turn = self.turns[min(sum(message.type == "ai" for message in messages[start:]), len(self.turns) - 1)]
        turn = turn(messages) if callable(turn) else turn
        if isinstance(turn, list):
            turn = AIMessage(
                "", tool_calls=[{"id": uuid.uuid4().hex, "name": name, "args": args} for name, args in turn]
            )
        return ChatResult(generations=[ChatGeneration(message=AIMessage(turn) if isinstance(turn, str) else turn)])


def saver(task):
    return SqliteSaver(sqlite3.connect(FOLDER / f"checkpoints-{task}", check_same_thread=False))


def deliver(build, task, given, step="trip", **options):
    """In a new process. Gives ("paused", the questions), ("done", the result) or a Failed."""

    def job():
        config = {"configurable": {"thread_id": task}}
        run = run_graph(il.Ledger(), build(saver(task)), given, config, task=task, step=step, **options)
        return ("paused", {i.id: i.value for i in run.interrupts}) if run.interrupts else ("done", run.result)

    return worker(job)


def is_paused(outcome):
    return isinstance(outcome, tuple) and outcome[0] == "paused"


def is_done(outcome):
    return isinstance(outcome, tuple) and outcome[0] == "done"
