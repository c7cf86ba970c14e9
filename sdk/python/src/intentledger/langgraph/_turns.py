"""Finds the turn that a tool call belongs to. LangGraph runs each call by itself, on a thread or as a task."""

import threading
from collections.abc import Mapping
from contextlib import suppress
from typing import Any
from weakref import WeakKeyDictionary

from langchain_core.messages import AIMessage, ToolCall, ToolMessage
from langchain_core.tools import BaseTool
from langgraph.prebuilt.tool_node import ToolCallRequest

from .._base import BaseAttempt
from .._core.attempt import AttemptState
from .._core.turn import Member, Turn
from .._protect import Plan, plan_of
from ..errors import Invalid
from ._memory import messages_of

RESOLVES = "intentledger_resolves"  # In the metadata of a tool that keeps or cancels.

_lock = threading.Lock()
_turns: WeakKeyDictionary[AttemptState, dict[tuple[str | None, ...], dict[str | None, Member]]] = WeakKeyDictionary()
"""The turns of which some member has yet to start, by the ids of their calls."""


def join(attempt: BaseAttempt, request: ToolCallRequest) -> Member:
    """Marks a call as started, and returns its part in its turn."""
    calls, own = _calls_of_turn(request), request.tool_call["id"]
    key = tuple(call["id"] for call in calls)
    with _lock:
        turns = _turns.setdefault(attempt._state, {})
        if key not in turns or turns[key][own].started:  # The second is a node that is being retried.
            tools = {tool.name: tool for tool in request.runtime.tools}
            turns[key] = {call["id"]: _member(attempt, tools.get(call["name"]), call) for call in calls}
            Turn(turns[key].values())
        member = turns[key][own]
        member.started = True
        if all(m.started for m in member.turn.members):
            del turns[key]
    return member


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
    return plan_of(getattr(tool, "func", None) or getattr(tool, "coroutine", None))


def _member(attempt: BaseAttempt, tool: BaseTool | None, call: ToolCall) -> Member:
    if tool is None or (plan := plan_of_tool(tool)) is None:
        return Member(protected=tool is not None and RESOLVES in (tool.metadata or {}))
    member = Member(protected=True)
    # This matters only for a call that is queued behind the others. If it cannot be foreseen, say because
    # its intent needs an injected argument, it is judged when it comes.
    with suppress(Exception):
        try:
            member.effect = attempt._effect(*plan(_arguments(tool, call)))
        except Invalid as error:
            member.failure = error
    return member


def _arguments(tool: BaseTool, call: ToolCall) -> Mapping[str, Any]:
    schema: Any = tool.tool_call_schema
    return dict(schema.model_validate(call["args"]))
