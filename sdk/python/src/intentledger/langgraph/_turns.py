"""Finds a tool call's turn in the graph's state."""

from collections.abc import Mapping
from functools import partial
from typing import Any

from langchain_core.messages import AIMessage, ToolCall, ToolMessage
from langchain_core.tools import BaseTool
from langgraph.prebuilt.tool_node import ToolCallRequest

from .._adapter import turns
from .._base import BaseAttempt
from .._core.turn import Member
from .._protect import Plan, plan_of
from ._memory import messages_of


def join(attempt: BaseAttempt, request: ToolCallRequest) -> Member:
    tools = {tool.name: tool for tool in request.runtime.tools}
    calls = [_planned(tools.get(call["name"]), call) for call in _calls_of_turn(request)]
    return turns.join(attempt, request.tool_call["id"], calls)


def _calls_of_turn(request: ToolCallRequest) -> list[ToolCall]:
    """Those calls of the model's message that are for this node, and have no answer yet."""
    own, names = request.tool_call["id"], {tool.name for tool in request.runtime.tools}
    answered = set()
    for message in reversed(messages_of(request.state)):
        if isinstance(message, ToolMessage):
            answered.add(message.tool_call_id)
        elif isinstance(message, AIMessage) and any(call["id"] == own for call in message.tool_calls):
            return [c for c in message.tool_calls if c["id"] == own or (c["name"] in names and c["id"] not in answered)]
    return [request.tool_call]


def plan_of_tool(tool: BaseTool | None) -> Plan | None:
    return plan_of(_function_of(tool))


def _function_of(tool: BaseTool | None) -> object:
    return getattr(tool, "func", None) or getattr(tool, "coroutine", None)


def _planned(tool: BaseTool | None, call: ToolCall) -> turns.Planned:
    return turns.Planned(call["id"], _function_of(tool), partial(_arguments, tool, call))


def _arguments(tool: Any, call: ToolCall) -> Mapping[str, Any]:
    return dict(tool.tool_call_schema.model_validate(call["args"]))
