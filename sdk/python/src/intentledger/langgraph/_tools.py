"""Makes every ToolNode that runs within an attempt keep to its model's turns.

LangChain's `create_agent` builds its own node, and a sub-agent's is out of sight within a tool. So this wraps
the two methods through which any ToolNode runs a call. Outside an attempt they are as they were.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager
from typing import Any

from langchain_core.messages import ToolCall as ModelCall
from langchain_core.messages import ToolMessage
from langchain_core.tools import BaseTool, tool
from langgraph.errors import GraphInterrupt
from langgraph.prebuilt import ToolNode, ToolRuntime

from .._adapter import calls, memory, pauses, tools, turns
from .._base import BaseAttempt
from .._core import journal
from .._current import current_attempt
from .._engine import Job
from .._model import Claim
from .._protect import has_guard, plan_of
from .._tool_call import ToolCall
from ..errors import Declined, LedgerError, NotPerformed
from . import _receipts, _turns
from ._memory import APPROVED, TOKENS, messages_of, told

keep_effect = tool(tools.keep_effect)
cancel_effect = tool(tools.cancel_effect)
cancel_any_effect = tool(tools.cancel_any_effect)


def tool_node(tools: Sequence[BaseTool | Callable[..., Any]], *, name: str = "tools") -> ToolNode:
    """A ToolNode. Within an attempt it gives the model a refusal's advice, and sends a turn whole or not at all."""
    return ToolNode(tools, name=name)


class _Call:
    """One tool call in a node. The blocking and the async wrapper both go through these stages."""

    def __init__(self, attempt: BaseAttempt, node: ToolNode, call: ModelCall, runtime: ToolRuntime) -> None:
        self._attempt, self._state, self._call = attempt, attempt._state, call
        self._tools, self._tool = node.tools_by_name, node.tools_by_name.get(call["name"])
        self._told = told(messages_of(runtime.state, node._messages_key)) if self._state.drift.owed else set()
        if dropped := self._state.calls.dropped:
            heard = (m for m in messages_of(runtime.state, node._messages_key) if isinstance(m, ToolMessage))
            dropped.difference_update((message.name, message.tool_call_id) for message in heard)
        self._answers = _answers_in(runtime.config.get("configurable", {}).get("__pregel_scratchpad"))
        self._member = _turns.join(attempt, call, node, runtime)
        self._pause: BaseException | None = None
        self._output: Any = None
        self._got_a_no = False

    def running(self) -> AbstractContextManager[ToolCall]:
        def to_receipt(value: Any) -> Any:
            return _receipts.to_receipt(value, self._call["id"])

        return calls.running(self._attempt, self._member, (GraphInterrupt,), to_receipt, self._from_receipt)

    async def start(self, job: Job) -> None:
        """LangGraph hands out a node's answers in the order that its interrupts come.

        So on a resume the calls ask in the model's order, and each gets the answer to its own question.
        """
        await memory.keep_owed(self._state, job.scope, self._told)
        if self._answers and (pause := await self._member.turn.earlier_pause(self._state, job.scope, self._member)):
            raise pause
        if any(answer is None for answer in self._answers) and has_guard(_turns.function_of(self._tool)):
            # A `before` would return that answer, and so pass for one that has no objection.
            raise NotPerformed.after(Declined("it was not approved: the answer was None"), "the call was not made")

    def returned(self, running: ToolCall, output: Any) -> None:
        """The node, or a middleware, may have turned an exception into a message."""
        self._output = output
        # A middleware that has asked a person answers in the tool's place.
        self._got_a_no = bool(self._answers) and self._member.under_way and running.error is None
        if any(message.status == "error" for message in _tool_messages(output)):
            if isinstance(running.error, LedgerError):
                raise running.error
            turns.end(self._state, self._member, failed=True)

    def raised(self, running: ToolCall, error: Exception) -> None:
        if isinstance(error, GraphInterrupt):
            self._pause = error
        elif calls.is_for_the_model(error):
            text = calls.refusal(running, error, _turns.schemas_of(self._tools))
            self._output = ToolMessage(text, name=self._call["name"], tool_call_id=self._call["id"], status="error")
        else:
            raise error

    async def end(self, job: Job, running: ToolCall) -> list[Claim]:
        """Returns the effects that the call has left unfounded. Of a turn's questions, the first is asked first."""
        await journal.save(self._state, job.scope)
        if self._got_a_no and self._member.failed and (approval := self._member.turn.approval):
            await pauses.reject(self._state, job.scope, approval, [self._member.name])
        if self._pause is not None:
            raise await self._member.turn.earlier_pause(self._state, job.scope, self._member) or self._pause
        return await calls.unfounded_job(self._attempt)(job) if running.may_have_ended_a_base() else []

    def answer(self, running: ToolCall, unfounded: list[Claim]) -> Any:
        for message in _tool_messages(self._output):
            if running.effects or self._member.protected:
                message.response_metadata[TOKENS] = [(e.amended_to or e.claim).token for e in running.effects]
            if self._member.turn.approval:
                message.response_metadata[APPROVED] = True
            for note in calls.notes(running.effects, unfounded, _turns.schemas_of(self._tools)):
                content = message.content
                message.content = f"{content}\n{note}" if isinstance(content, str) else [*content, note]
        return self._output

    def _from_receipt(self, receipt: Any, plan: object) -> Any:
        value = _receipts.from_receipt(receipt, self._call["id"])
        is_pair = self._tool is not None and self._tool.response_format == "content_and_artifact"
        if not is_pair or plan is not plan_of(_turns.function_of(self._tool)):
            return value
        # JSON has no tuples, and a check knows only of the content.
        return tuple(value) if isinstance(value, list) and len(value) == 2 else (value, None)


def _answers_in(scratchpad: Any) -> list[Any]:
    """The answers that `interrupt` has to give in this task. LangGraph has no public way to them."""
    if scratchpad is None:
        return []
    for_any_task = scratchpad.get_null_resume(False)
    return [*scratchpad.resume] if for_any_task is None else [*scratchpad.resume, for_any_task]


def _tool_messages(output: Any) -> Iterator[ToolMessage]:
    """A tool may return a Command that holds its message, or a list of either."""
    for part in output if isinstance(output, list) else [output]:
        messages = [part] if isinstance(part, ToolMessage) else messages_of(getattr(part, "update", None))
        yield from (message for message in messages if isinstance(message, ToolMessage))


_run_one, _arun_one = ToolNode._run_one, ToolNode._arun_one


def _run_in_turn(node: ToolNode, asked: ModelCall, input_type: Any, runtime: ToolRuntime) -> Any:
    if (attempt := current_attempt()) is None:
        return _run_one(node, asked, input_type, runtime)
    call = _Call(attempt, node, asked, runtime)
    try:
        with call.running() as running:
            attempt._engine.run(call.start)
            call.returned(running, _run_one(node, asked, input_type, runtime))
    except Exception as error:
        call.raised(running, error)
    return call.answer(running, attempt._engine.run(lambda job: call.end(job, running)))


async def _arun_in_turn(node: ToolNode, asked: ModelCall, input_type: Any, runtime: ToolRuntime) -> Any:
    if (attempt := current_attempt()) is None:
        return await _arun_one(node, asked, input_type, runtime)
    call = _Call(attempt, node, asked, runtime)
    try:
        with call.running() as running:
            await attempt._engine.arun(call.start)
            call.returned(running, await _arun_one(node, asked, input_type, runtime))
    except Exception as error:
        call.raised(running, error)
    return call.answer(running, await attempt._engine.arun(lambda job: call.end(job, running)))


ToolNode._run_one = _run_in_turn  # type: ignore[method-assign, assignment]
ToolNode._arun_one = _arun_in_turn  # type: ignore[method-assign, assignment]
