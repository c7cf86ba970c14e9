"""Tells the ledger which of the calls that waited a person has rejected. Such a call never comes to a tool node."""

from collections.abc import Collection, Iterator, Sequence
from typing import Any

from langchain_core.callbacks import BaseCallbackHandler
from langchain_core.messages import AIMessage, ToolCall, ToolMessage

from .._adapter import pauses
from .._base import BaseAttempt
from .._engine import Job, Work
from ._memory import APPROVED, TOKENS, Resumed, messages_of, resumed
from ._turns import identity


class Noes(BaseCallbackHandler):
    """Reports a no as soon as a node is given it, since the worker may die before the graph ends."""

    run_inline = True

    def __init__(self, attempt: BaseAttempt) -> None:
        self._attempt = attempt
        self._reported: set[str | None] = set()

    @property
    def may_come(self) -> bool:
        return bool(self._pause.arguments)

    @property
    def _pause(self) -> Resumed:
        return resumed.get(self._attempt._state, Resumed())

    def on_chain_start(self, serialized: Any, inputs: Any, **_: Any) -> None:
        if self.may_come and set(self._rejected(messages_of(inputs))) - self._reported:
            self._attempt._engine.run(self.report(messages_of(inputs)))

    def report(self, messages: Sequence[Any], ended_tools: Collection[str] = ()) -> Work[None]:
        """`ended_tools` are those of a graph that has ended, so that their calls will get no answer any more."""

        async def run(job: Job) -> None:
            if new := set(self._rejected(messages, ended_tools)) - self._reported:
                await pauses.reject(self._attempt._state, job.scope, self._pause.turn, list(new))
                self._reported |= new

        return run

    def _rejected(self, messages: Sequence[Any], ended_tools: Collection[str] = ()) -> Iterator[str | None]:
        """A person may also answer in a plain tool's place, which is no rejection."""
        pause = self._pause
        answers: dict[str | None, ToolMessage] = {}
        for message in reversed(messages if self.may_come else ()):
            if isinstance(message, ToolMessage):
                answers[message.tool_call_id] = message
            for call in message.tool_calls if isinstance(message, AIMessage) else ():
                name, answer = identity(message, call)[0], answers.pop(call["id"], None)
                if answer is None:
                    is_no = call["name"] in ended_tools
                else:
                    has_run = answer.response_metadata.keys() & {TOKENS, APPROVED}
                    is_no = not has_run and (name in pause.protected or answer.status == "error")
                if is_no and name in pause.arguments and not self._was_made(call):
                    yield name if name in pause.nested else call["id"]

    def _was_made(self, call: ToolCall) -> bool:
        """A later node may have rewritten or removed its answer."""
        since = self._attempt._state.calls.since_pause or ()
        return any((entry.tool, entry.call) == (call["name"], call["id"]) and not entry.failed for entry in since)
