"""Which of a step's earlier calls a graph remembers.

A graph that resumes does not make its finished calls again. The drift guard is for effects that it may
have forgotten, so those that it remembers are kept for it, and a call that it left undone is still undone.
It remembers what is in its conversation, and what its checkpointer has saved the outcome of.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import cache
from typing import Any, TypedDict

from langchain_core.runnables import RunnableConfig
from langgraph.checkpoint.base import WRITES_IDX_MAP, CheckpointTuple
from langgraph.config import get_config
from langgraph.types import Command

from .._adapter import memory
from .._asyncio import AsyncAttempt
from .._base import BaseAttempt
from .._blocking import Attempt
from .._core import outcomes
from ..errors import Conflict, NotPerformed

TOKENS = "intentledger_tokens"  # In a ToolMessage's response_metadata.

Reader = Callable[[RunnableConfig], CheckpointTuple | None]


class Place(TypedDict):
    """Where in a graph a call was made."""

    thread: str
    tasks: list[str]
    """The ids of the graph's task and of those within it, outermost first."""
    checkpoints: dict[str, str]
    """The checkpoint that each level ran from, by namespace. The graph's own is under ""."""


def current_task() -> Mapping[str, Any]:
    """LangGraph's settings of the task that this code runs in, if any."""
    try:
        return get_config().get("configurable", {})
    except RuntimeError:
        return {}


def _place() -> Place | None:
    task = current_task()
    if "" not in task.get("checkpoint_map", {}):
        return None
    tasks = [level.rpartition(":")[2] for level in task["checkpoint_ns"].split("|") if ":" in level]
    return Place(thread=str(task.get("thread_id")), tasks=tasks, checkpoints=dict(task["checkpoint_map"]))


def recall(attempt: Attempt, read: Reader, input: Any, config: RunnableConfig) -> None:
    """Prepares an attempt for a graph with a checkpointer."""
    state, settings = attempt._state, config.get("configurable", {})
    state.locate, thread = _place, str(settings.get("thread_id"))
    earlier = {key: o for key, o in outcomes.journaled(state).items() if o.place["thread"] == thread}
    if not earlier:
        return
    history = _History(read, settings, input, oldest=min(o.place["checkpoints"][""] for o in earlier.values()))
    remembered = {key: o for key, o in earlier.items() if history.has_outcome(o.place)}
    if lost := sorted(earlier.keys() - remembered.keys()):
        attempt._engine.run(attempt._job(outcomes.forget, lost))
    for undone in filter(None, (o.undone for o in remembered.values())):
        state.required.left_undone(undone)
    if history.resumes:  # With new input, the graph starts again, and knows only what its state shows.
        tokens = {o.token for o in remembered.values() if o.token is not None}
        attempt._engine.run(memory.count_on_job(attempt, tokens))


class _History:
    """The checkpoints that lead to the one that an invocation starts from."""

    def __init__(self, read: Reader, settings: Mapping[str, Any], input: Any, oldest: str) -> None:
        self._settings = settings
        self._read = cache(lambda *address: read(self._address(*address)))
        self.resumes = input is None or isinstance(input, Command)
        named = settings.get("checkpoint_id")
        self._latest = self._read("", None)
        self._head = self._read("", named)
        # From a checkpoint that is named, LangGraph may run finished tasks again.
        answers = isinstance(input, Command) and input.resume is not None
        self._continues = self.resumes and (not named or (answers and _id(self._head) == _id(self._latest)))
        self._ancestors = set(self._walk(oldest))

    def _address(self, namespace: str, checkpoint: str | None) -> RunnableConfig:
        address = {"checkpoint_ns": namespace, "checkpoint_id": checkpoint}
        return {"configurable": {**self._settings, "thread_id": str(self._settings["thread_id"]), **address}}

    def _walk(self, oldest: str) -> Iterator[str]:
        """The ids of checkpoints rise with time."""
        saved = self._head
        while saved is not None and saved.parent_config is not None:
            parent = saved.parent_config["configurable"]["checkpoint_id"]
            if parent < oldest:
                return
            # A fork or an edit of the state starts from its parent without what that one's tasks wrote.
            if saved.metadata.get("source") == "loop":
                yield parent
            saved = self._read("", parent)

    def has_outcome(self, place: Place) -> bool:
        """Whether the graph goes on with the result of a task that made the call, and so will not run it again."""
        start = place["checkpoints"][""]
        if start in self._ancestors:
            return True
        if start != _id(self._head) or not self._continues:
            return False
        finished = {task for address in place["checkpoints"].items() for task in self._finished(*address)}
        return not finished.isdisjoint(place["tasks"])

    def _finished(self, namespace: str, checkpoint: str) -> Iterator[str]:
        saved = self._read(namespace, checkpoint)
        writes = [] if saved is None else saved.pending_writes or []
        # The others are a task's errors, interrupts and resumes.
        return (task for task, channel, _ in writes if channel not in WRITES_IDX_MAP and "error" not in channel)


def _id(saved: CheckpointTuple | None) -> str | None:
    return None if saved is None else saved.checkpoint["id"]


def messages_of(state: Any) -> Sequence[Any]:
    if isinstance(state, list):
        return state
    messages = state.get("messages", ()) if isinstance(state, Mapping) else getattr(state, "messages", ())
    return messages if isinstance(messages, list | tuple) else [messages]


def told(state: Any) -> set[str]:
    """The tokens of the effects that are in the conversation."""
    return {token for m in messages_of(state) for token in getattr(m, "response_metadata", {}).get(TOKENS, ())}


def _owed(attempt: BaseAttempt, tokens: Iterable[str]) -> list[str]:
    return [token for token in tokens if token in attempt._state.drift.owed]


def keep(attempt: Attempt, tokens: Iterable[str]) -> None:
    for token in _owed(attempt, tokens):
        with suppress(NotPerformed, Conflict):  # It has been cancelled or amended since.
            attempt.keep(token)


async def akeep(attempt: AsyncAttempt, tokens: Iterable[str]) -> None:
    for token in _owed(attempt, tokens):
        with suppress(NotPerformed, Conflict):
            await attempt.keep(token)
