"""Finds a tool call's turn in the graph's state."""

import inspect
import json
import threading
from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from functools import partial
from typing import Any
from weakref import WeakKeyDictionary

import xxhash
from langchain_core.messages import AIMessage, ToolCall, ToolMessage
from langchain_core.tools import BaseTool
from langchain_core.tools.base import _get_runnable_config_param
from langgraph.prebuilt import ToolNode, ToolRuntime
from langgraph.pregel import Pregel
from langgraph.pregel._loop import PregelLoop

from .._adapter import turns
from .._adapter.arguments import Schemas
from .._base import BaseAttempt
from .._core.attempt import AttemptState
from .._core.question import Edit
from .._core.turn import Member, Phase, Turn, call_name
from .._protect import offered, plan_of
from ._memory import TOKENS, Resumed, messages_of, resumed

Tools = Mapping[str, BaseTool]

_lock = threading.Lock()
_turns: WeakKeyDictionary[AttemptState, dict[object, Turn]] = WeakKeyDictionary()
"""The turns of which some call has yet to start. With `Send`, each call comes to its node by itself."""


def join(attempt: BaseAttempt, call: ToolCall, node: ToolNode, runtime: ToolRuntime) -> Member:
    """Marks a call as started, and returns its part in its turn."""
    tools, state = node.tools_by_name, runtime.state
    offered({name: function_of(tool) for name, tool in tools.items()})
    has_middleware = (node._wrap_tool_call or node._awrap_tool_call) is not None  # It may ask for an approval.
    message, calls = _turn_in(messages_of(state, node._messages_key), call, tools, runtime)
    parent = turns.enclosing_call(attempt)
    key = parent, message and message.id, tuple(planned.id for planned in calls)
    with _lock:
        open_turns = _turns.setdefault(attempt._state, {})
        member = _queued(open_turns.get(key), call)
        if member is None:  # It is the first of its turn, or its node is being retried.
            deferred = _deferred(state, message)
            calls = [c._replace(guarded=has_middleware, deferred=c.id in deferred) for c in calls]
            open_turns[key] = turns.turn_of(attempt, calls, parent)
            if message is not None:
                _approve(attempt, open_turns[key], message, partial(_planned, tools=tools, runtime=runtime))
            member = _queued(open_turns[key], call)
        assert member is not None
        member.protected = turns.is_protected(function_of(tools.get(call["name"])))  # Another node may not know it.
        member.move(Phase.RUNNING)
        if all(m.phase is not Phase.QUEUED for m in member.turn.members):
            del open_turns[key]
    return member


def identity(message: AIMessage, call: ToolCall) -> tuple[str, str]:
    """What names a call across a pause, and a digest of its arguments, which a person may edit."""
    arguments = json.dumps(call["args"], sort_keys=True, default=repr)
    return f"{message.id}/{call['id']}", xxhash.xxh3_64_hexdigest(arguments.encode())


def _approve(attempt: BaseAttempt, turn: Turn, message: AIMessage, plan: Callable[[ToolCall], turns.Planned]) -> None:
    """Gives a turn the id of the pause that it has waited in, if there is one."""
    pause = resumed.get(attempt._state, Resumed())
    for member, call in zip(turn.members, message.tool_calls, strict=False):
        name, arguments = identity(message, call)
        if name in pause.arguments:
            turn.approval = pause.turn
        if arguments != pause.arguments.get(name, arguments):
            member.edit = Edit((), member.written)
            if asked := pause.protected.get(name):
                unedited = plan(ToolCall(id=call["id"], name=call["name"], args=json.loads(asked)))
                member.edit = Edit(turns.member_of(attempt, unedited).asks, member.written)
        if name in pause.nested:  # The models of several agents may number their calls alike.
            member.name = call_name(name)


def _deferred(state: Any, message: AIMessage | None) -> set[str | None]:
    """The calls that LangChain holds back because of a middleware's `tool_call_dependencies`."""
    dispatch = state.get("_tool_dispatch") if isinstance(state, Mapping) else None
    if not dispatch or message is None or dispatch[0] != message.id:
        return set()
    return {call["id"] for call in message.tool_calls} - set(dispatch[1])


def _queued(turn: Turn | None, call: ToolCall) -> Member | None:
    members = [] if turn is None else turn.members
    return next((m for m in members if m.phase is Phase.QUEUED and (m.id, m.tool) == (call["id"], call["name"])), None)


def _turn_in(
    messages: Sequence[Any], own: ToolCall, tools: Tools, runtime: ToolRuntime
) -> tuple[AIMessage | None, list[turns.Planned]]:
    """The model's message that has the call, and all of its calls."""
    answers: dict[str | None, ToolMessage] = {}
    for message in reversed(messages):
        if isinstance(message, ToolMessage) and message.tool_call_id != own["id"]:
            answers[message.tool_call_id] = message
        elif isinstance(message, AIMessage) and any(_is_same(call, own) for call in message.tool_calls):
            calls = planned_calls(message, tools, runtime)
            return message, [_with_answer(call, answers.get(call.id)) for call in calls]
    return None, [_planned(own, tools, runtime)]


def _is_same(call: ToolCall, other: ToolCall) -> bool:
    return (call["id"], call["name"]) == (other["id"], other["name"])


def _with_answer(call: turns.Planned, answer: ToolMessage | None) -> turns.Planned:
    if answer is None:
        return call
    never_ran = turns.is_protected(call.function) and TOKENS not in answer.response_metadata
    return call._replace(
        answered=True, refused=call.refused or never_ran or answer.status == "error", rejected=never_ran
    )


def planned_calls(message: AIMessage, tools: Tools, runtime: ToolRuntime | None = None) -> list[turns.Planned]:
    """LangChain keeps the calls whose arguments are not JSON apart, and no node runs them."""
    malformed = [ToolCall(id=call["id"], name=call["name"] or "", args={}) for call in message.invalid_tool_calls]
    refused = [_planned(call, tools, None)._replace(refused=True, arguments=_malformed) for call in malformed]
    return [*(_planned(call, tools, runtime) for call in message.tool_calls), *refused]


def tools_of(graph: object) -> dict[str, BaseTool]:
    """By name, those of all the graph's tool nodes."""
    tools: dict[str, BaseTool] = {}
    for node in graph.nodes.values() if isinstance(graph, Pregel | PregelLoop) else ():
        if isinstance(node.bound, ToolNode):
            tools |= node.bound.tools_by_name
        for subgraph in node.subgraphs:
            tools |= tools_of(subgraph)
    return tools


def schemas_of(tools: Tools) -> Schemas:
    return lambda: [tool.args for tool in tools.values() if plan_of(function_of(tool))]


def function_of(tool: BaseTool | None) -> object:
    return getattr(tool, "func", None) or getattr(tool, "coroutine", None)


def _planned(call: ToolCall, tools: Tools, runtime: ToolRuntime | None) -> turns.Planned:
    tool, written = tools.get(call["name"]), json.dumps(call["args"], default=repr)
    return turns.Planned(call["id"], call["name"], function_of(tool), partial(_arguments, tool, call, runtime), written)


def _arguments(tool: Any, call: ToolCall, runtime: ToolRuntime | None) -> Mapping[str, Any]:
    """The model's own, and those that a tool node would inject."""
    function: Any = function_of(tool)
    own = dict(tool.tool_call_schema.model_validate(call["args"]))
    if runtime is None or own.keys() >= inspect.signature(function).parameters.keys():
        return own
    injected = dict(ToolNode([tool])._inject_tool_args(call, replace(runtime, tool_call_id=call["id"]))["args"])
    if name := _get_runnable_config_param(function):
        injected[name] = runtime.config
    return injected | own


def _malformed() -> Mapping[str, Any]:
    raise ValueError("the arguments are not JSON")
