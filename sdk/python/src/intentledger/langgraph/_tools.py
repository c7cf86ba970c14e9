"""The node that runs a model's tool calls, and the tools with which it can act on a refusal."""

from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any

from langchain_core.messages import ToolMessage
from langchain_core.tools import BaseTool, tool
from langgraph.prebuilt import ToolNode
from langgraph.prebuilt.tool_node import ToolCallRequest

from .._asyncio import AsyncAttempt
from .._base import BaseAttempt
from .._blocking import Attempt
from .._core import task as tasks
from .._engine import Job, Work
from .._model import Claim, Performed
from .._tool_call import ToolCall, tool_call
from ..errors import Invalid, NotFound, Refused, Unfounded, describe
from . import _receipts, _turns
from ._memory import TOKENS, akeep, keep, messages_of, told

_FOR_THE_MODEL = (Refused, Invalid, NotFound)


def tool_node(tools: Sequence[BaseTool | Callable[..., Any]], *, name: str = "tools") -> ToolNode:
    """A ToolNode that gives the model a refusal's advice, and records which effects it has been told of.

    Of the protected calls of one turn, it sends none if one would be refused. Being fenced, or losing the
    cluster, is nothing that a model can mend, so that ends the invocation.
    """
    return ToolNode(tools, name=name, wrap_tool_call=_wrap, awrap_tool_call=_awrap)


@tool
def keep_effect(token: str, needs: list[str] | None = None) -> str:
    """Keep a booking or other action that an earlier run made, given its token.

    If something that it was for has gone, give as `needs` the tokens of what it is for now.
    """
    claim = Attempt.current().keep(token, needs=needs)
    if (call := tool_call.get(None)) is not None:
        call.effects.append(Performed(claim, existed=True))
    return f"Kept: {describe(claim)}"


@tool
def cancel_effect(token: str) -> str:
    """Cancel a booking or other action of this task, given its token."""
    return f"No longer stands: {describe(Attempt.current().cancel(token))}"


keep_effect.metadata = cancel_effect.metadata = {_turns.RESOLVES: True}


def _wrap(request: ToolCallRequest, execute: Callable[[ToolCallRequest], Any]) -> Any:
    attempt = Attempt.current()
    try:
        with _running(attempt, request) as call:
            keep(attempt, told(request.state))
            output = execute(request)
            if rejection := _rejection(request, call, output):
                attempt._engine.run(attempt._turned_down_job(None, rejection))
    except _FOR_THE_MODEL as e:
        output = _refusal(request, call, e)
    unfounded = attempt._engine.run(_unfounded_job(attempt)) if call.may_have_ended_a_base() else []
    return _marked(output, call.effects, unfounded)


async def _awrap(request: ToolCallRequest, execute: Callable[[ToolCallRequest], Awaitable[Any]]) -> Any:
    attempt = AsyncAttempt.current()
    try:
        with _running(attempt, request) as call:
            await akeep(attempt, told(request.state))
            output = await execute(request)
            if rejection := _rejection(request, call, output):
                await attempt._engine.arun(attempt._turned_down_job(None, rejection))
    except _FOR_THE_MODEL as e:
        output = _refusal(request, call, e)
    unfounded = await attempt._engine.arun(_unfounded_job(attempt)) if call.may_have_ended_a_base() else []
    return _marked(output, call.effects, unfounded)


@contextmanager
def _running(attempt: BaseAttempt, request: ToolCallRequest) -> Iterator[ToolCall]:
    attempt._state.required.by_adapter = True  # Also for a graph that its caller invokes or streams by hand.
    call_id, member = request.tool_call["id"], _turns.join(attempt, request)

    def from_receipt(receipt: Any, plan: object) -> Any:
        value = _receipts.from_receipt(receipt, call_id)
        is_pair = request.tool is not None and request.tool.response_format == "content_and_artifact"
        if not is_pair or plan is not _turns.plan_of_tool(request.tool):
            return value
        # JSON has no tuples, and a check knows only of the content.
        return tuple(value) if isinstance(value, list) and len(value) == 2 else (value, None)

    call = ToolCall(attempt._state, member, lambda value: _receipts.to_receipt(value, call_id), from_receipt)
    mark = tool_call.set(call)
    try:
        yield call
    finally:
        member.ended = True
        tool_call.reset(mark)


def _rejection(request: ToolCallRequest, call: ToolCall, output: Any) -> Invalid | None:
    """LangGraph answers by itself when the arguments do not fit the schema, and the tool never hears of it."""
    ran = call.member.asked or call.member.failure is not None
    if ran or _turns.plan_of_tool(request.tool) is None or getattr(output, "status", None) != "error":
        return None
    return Invalid(f"the arguments of {request.tool_call['name']} do not fit its schema")


def _unfounded_job(attempt: BaseAttempt) -> Work[list[Claim]]:
    """The finish would be refused over these when the model can no longer act, so it hears of them now."""

    async def read(job: Job) -> list[Claim]:
        task = await job.scope.wait(tasks.get_task(job.cluster, attempt.task))
        return [c for c in task.open if c.unfounded and c.state == "committed"]

    return read


def _marked(output: Any, effects: list[Performed], unfounded: list[Claim]) -> Any:
    notes = [
        f"Your request was not carried out, because this already stands: {describe(e.claim)}"
        for e in effects
        if e.differs
    ]
    if any(e.pending for e in effects):
        notes.append("The provider has yet to confirm this. Do not repeat it, and do not call it done.")
    if unfounded:
        notes.append(Unfounded("", unfounded).advice)
    for message in _tool_messages(output) if effects or notes else ():
        if effects:
            message.response_metadata[TOKENS] = [e.claim.token for e in effects]
        for note in notes:
            content = message.content
            message.content = f"{content}\n{note}" if isinstance(content, str) else [*content, note]
    return output


def _tool_messages(output: Any) -> Iterator[ToolMessage]:
    """A tool may return a Command that holds its message, or a list of either."""
    for part in output if isinstance(output, list) else [output]:
        messages = [part] if isinstance(part, ToolMessage) else messages_of(getattr(part, "update", None))
        yield from (message for message in messages if isinstance(message, ToolMessage))


def _refusal(request: ToolCallRequest, call: ToolCall, error: Exception) -> ToolMessage:
    call.effects.clear()  # The model does not hear of them.
    if isinstance(error, Refused) and (error.cancelled or error.standing):
        call.cancelled = True
    text = error.advice if isinstance(error, Refused) else f"Not done: {error}"
    return ToolMessage(text, name=request.tool_call["name"], tool_call_id=request.tool_call["id"], status="error")
