"""Notes how each graph of an attempt has stopped, at any depth.

A graph's output may leave its messages out, and has none of a subgraph that has paused. So this wraps the method
through which every graph's loop is left. Outside an attempt it is as it was.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any

from langchain_core.callbacks import BaseCallbackHandler
from langchain_core.messages import AIMessage, ToolMessage
from langgraph.errors import GraphInterrupt, ParentCommand
from langgraph.prebuilt import ToolNode, ToolRuntime
from langgraph.pregel._io import read_channels
from langgraph.pregel._loop import PregelLoop
from langgraph.types import Interrupt

from .._adapter.turns import Planned
from .._current import current_attempt
from ._memory import current_task, messages_of
from ._transcript import since_the_user
from ._turns import identity, planned_calls, tools_of


@dataclass
class Exit:
    loop: PregelLoop
    state: Any
    interrupts: Sequence[Interrupt] | None
    """None unless it has paused. A breakpoint has none."""

    def messages(self) -> list[Any]:
        """Its conversation, under whichever key its tool nodes read."""
        keys = [node.bound._messages_key for node in self.loop.nodes.values() if isinstance(node.bound, ToolNode)]
        return next((list(found) for key in [*keys, "messages"] if (found := messages_of(self.state, key))), [])

    def unanswered(self) -> Iterator[tuple[tuple[str, str] | None, Planned]]:
        """The calls of the model's last message that have no answer, each with its identity unless it is malformed."""
        answered = set()
        for message in reversed(since_the_user(self.messages())):
            if isinstance(message, ToolMessage):
                answered.add(message.tool_call_id)
            elif isinstance(message, AIMessage):
                identities = (identity(message, call) for call in message.tool_calls)
                calls = planned_calls(message, tools_of(self.loop), self._runtime())
                named = [(next(identities, None), call) for call in calls]
                yield from ((name, call) for name, call in named if call.id not in answered)
                return

    def asks_only_about_others(self, tool: str) -> bool:
        """Whether its questions name their tools, as a HumanInTheLoopMiddleware's do, but not this."""
        try:
            named = {request["name"] for asked in self.interrupts or () for request in asked.value["action_requests"]}
        except (TypeError, LookupError):
            return False
        return bool(named) and tool not in named

    def answers_before(self, interrupt: Interrupt) -> int:
        """How many answers the task that asks has had."""
        writes = self.loop.checkpoint_pending_writes
        tasks = {task for task, channel, value in writes if channel == "__interrupt__" and _has(value, interrupt.id)}
        return sum(len(value) for task, channel, value in writes if channel == "__resume__" and task in tasks)

    def _runtime(self) -> ToolRuntime:
        run = self.loop.config["configurable"]["__pregel_runtime"]
        return ToolRuntime(
            state=self.state,
            context=run.context,
            config=self.loop.config,
            stream_writer=run.stream_writer,
            tool_call_id=None,
            store=run.store,
        )


def _has(interrupts: Sequence[Interrupt], id: str) -> bool:
    return any(interrupt.id == id for interrupt in interrupts)


class Exits(BaseCallbackHandler):
    """Those of one graph and of the graphs within it."""

    run_inline = True

    def __init__(self) -> None:
        self.last: Exit | None = None
        """That of the outermost graph. None if it has failed."""
        self.paused_within: dict[tuple[str, ...], Exit] = {}
        """By namespace."""
        self.is_pausing = False
        self._outside = current_task().get("checkpoint_ns")

    def on_chain_error(self, error: BaseException, **_: Any) -> None:
        self.is_pausing = self.is_pausing or isinstance(error, GraphInterrupt)

    def note(self, loop: PregelLoop, error: BaseException | None) -> None:
        exit, paused = None, None
        if isinstance(error, GraphInterrupt):
            exit = paused = Exit(loop, read_channels(loop.channels, loop.stream_keys), (*error.args, ())[0])
        elif error is None:
            exit = Exit(loop, read_channels(loop.channels, loop.stream_keys), None)
        if current_task().get("checkpoint_ns") == self._outside:
            self.last, self.is_pausing = exit, paused is not None
        elif paused is None:
            self.paused_within.pop(loop.checkpoint_ns, None)
        elif loop.is_nested:  # A graph that a node runs on a thread of its own pauses for that node to deal with.
            self.paused_within[loop.checkpoint_ns] = paused


_leave = PregelLoop._suppress_interrupt


def _leave_and_note(loop: PregelLoop, kind: Any, error: BaseException | None, traceback: Any) -> bool | None:
    suppressed = _leave(loop, kind, error, traceback)
    if isinstance(error, ParentCommand) and (attempt := current_attempt()) is not None:
        # A handoff drops the graph's messages. The next tool node finds those that it has passed on.
        messages = Exit(loop, read_channels(loop.channels, loop.stream_keys), None).messages()
        calls = (call for message in messages if isinstance(message, AIMessage) for call in message.tool_calls)
        attempt._state.calls.dropped.update((call["name"], call["id"]) for call in calls)
    callbacks: Any = loop.config.get("callbacks") or []
    for listener in getattr(callbacks, "handlers", callbacks):
        if isinstance(listener, Exits):
            listener.note(loop, error)
    return suppressed


PregelLoop._suppress_interrupt = _leave_and_note  # type: ignore[method-assign, assignment]
