"""The node that runs a model's tool calls, and the tools with which it can act on a refusal."""

from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import AbstractContextManager
from typing import Any

from langchain_core.messages import ToolMessage
from langchain_core.tools import BaseTool, tool
from langgraph.prebuilt import ToolNode
from langgraph.prebuilt.tool_node import ToolCallRequest

from .._adapter import calls
from .._asyncio import AsyncAttempt
from .._base import BaseAttempt
from .._blocking import Attempt
from .._model import Performed
from .._tool_call import ToolCall
from ..errors import Invalid
from . import _receipts, _turns
from ._memory import TOKENS, akeep, keep, messages_of, told

keep_effect = tool(calls.keep_effect)
cancel_effect = tool(calls.cancel_effect)


def tool_node(tools: Sequence[BaseTool | Callable[..., Any]], *, name: str = "tools") -> ToolNode:
    """A ToolNode that gives the model a refusal's advice, and records which effects it has been told of.

    Of the protected calls of one turn, it sends none if one would be refused. Being fenced, or losing the
    cluster, is nothing that a model can mend, so that ends the invocation.
    """
    return ToolNode(tools, name=name, wrap_tool_call=_wrap, awrap_tool_call=_awrap)


def _wrap(request: ToolCallRequest, execute: Callable[[ToolCallRequest], Any]) -> Any:
    attempt = Attempt.current()
    try:
        with _running(attempt, request) as call:
            keep(attempt, told(request.state))
            output = execute(request)
            if rejection := _rejection(request, call, output):
                attempt._engine.run(attempt._turned_down_job(None, rejection))
    except calls.FOR_THE_MODEL as e:
        output = _refusal(request, call, e)
    unfounded = attempt._engine.run(calls.unfounded_job(attempt)) if call.may_have_ended_a_base() else []
    return _marked(output, call.effects, calls.notes(call.effects, unfounded))


async def _awrap(request: ToolCallRequest, execute: Callable[[ToolCallRequest], Awaitable[Any]]) -> Any:
    attempt = AsyncAttempt.current()
    try:
        with _running(attempt, request) as call:
            await akeep(attempt, told(request.state))
            output = await execute(request)
            if rejection := _rejection(request, call, output):
                await attempt._engine.arun(attempt._turned_down_job(None, rejection))
    except calls.FOR_THE_MODEL as e:
        output = _refusal(request, call, e)
    return _marked(output, call.effects, await calls.notes_on(attempt, call))


def _running(attempt: BaseAttempt, request: ToolCallRequest) -> AbstractContextManager[ToolCall]:
    call_id, member = request.tool_call["id"], _turns.join(attempt, request)

    def from_receipt(receipt: Any, plan: object) -> Any:
        value = _receipts.from_receipt(receipt, call_id)
        is_pair = request.tool is not None and request.tool.response_format == "content_and_artifact"
        if not is_pair or plan is not _turns.plan_of_tool(request.tool):
            return value
        # JSON has no tuples, and a check knows only of the content.
        return tuple(value) if isinstance(value, list) and len(value) == 2 else (value, None)

    return calls.running(attempt, member, lambda value: _receipts.to_receipt(value, call_id), from_receipt)


def _rejection(request: ToolCallRequest, call: ToolCall, output: Any) -> Invalid | None:
    ran = call.member.asked or call.member.failure is not None
    if ran or _turns.plan_of_tool(request.tool) is None or getattr(output, "status", None) != "error":
        return None
    return calls.misfit(request.tool_call["name"])


def _marked(output: Any, effects: list[Performed], notes: list[str]) -> Any:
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
    text = calls.refusal(call, error)
    return ToolMessage(text, name=request.tool_call["name"], tool_call_id=request.tool_call["id"], status="error")
