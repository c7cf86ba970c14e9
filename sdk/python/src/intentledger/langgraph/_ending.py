"""Reads a graph's final state for what keeps its step from finishing.

A sub-agent's state goes only to the tool that invokes it. So this wraps `invoke` and `ainvoke` to read that too.
Outside the tool calls of an attempt they are as they were.
"""

import re
from collections.abc import Callable, Iterator, Sequence
from functools import wraps
from typing import Any

from langchain_core.messages import AIMessage, HumanMessage, ToolMessage
from langchain_core.tools import BaseTool
from langgraph.prebuilt import ToolNode
from langgraph.pregel import Pregel

from .._adapter import memory, turns
from .._adapter.run import cut_off, odd_reason
from .._base import BaseAttempt
from .._core.record import Entry
from .._current import current_attempt
from .._engine import Work
from .._gen.intentledger.v1 import ledger_pb as pb
from ._memory import TOKENS, messages_of, told
from ._turns import planned_calls

_REASON_KEYS = ("finish_reason", "stop_reason", "stopReason", "done_reason", "status")
"""Where providers say, in a message's response_metadata, why the model stopped."""
_GIVING_UP = re.compile(
    "Sorry, need more steps|Model call limits exceeded|Model call failed after|('.+' tool|Tool) call limit reached"
)
"""How the framework's agents and middleware begin the message that they write in place of the model's."""


def ending_job(attempt: BaseAttempt, graph: object, state: Any, result: Callable[[Any], Any]) -> Work[None]:
    """Raises Unmet if the model was cut off. Otherwise gives the job that accounts for the conversation's effects."""
    messages = _since_the_user(messages_of(state))
    if reason := _odd_reason(messages):
        cut_off(attempt, f"the model's last answer ended with the reason {reason!r}", result(state))
    _record_calls_that_never_ran(attempt, graph, messages)
    return attempt._job(memory.keep_owed, told(state))


def _odd_reason(messages: Sequence[Any]) -> str:
    """Why the model last stopped, unless that is known to be normal. Some models give no reason."""
    for message in (m for m in reversed(messages) if isinstance(m, AIMessage)):
        if reasons := [reason for key in _REASON_KEYS if (reason := message.response_metadata.get(key))]:
            return odd_reason(reasons)
        if isinstance(message.content, str) and _GIVING_UP.match(message.content):
            return message.content
    return ""


def _since_the_user(messages: Sequence[Any]) -> Sequence[Any]:
    start = max((i for i, message in enumerate(messages) if isinstance(message, HumanMessage)), default=0)
    return messages[start:]


def _tools_of(graph: object) -> Iterator[BaseTool]:
    for node in graph.nodes.values() if isinstance(graph, Pregel) else ():
        if isinstance(node.bound, ToolNode):
            yield from node.bound.tools_by_name.values()
        for subgraph in node.subgraphs:
            yield from _tools_of(subgraph)


def _record_calls_that_never_ran(attempt: BaseAttempt, graph: object, messages: Sequence[Any]) -> None:
    """A call that is malformed, or that another node rejects, never comes to a tool node.

    Each is recorded as failed, followed again by what the model has obtained since, which may make it good.
    """
    state, tools = attempt._state, {tool.name: tool for tool in _tools_of(graph)}
    on_record = {(entry.tool, entry.call) for entry in state.calls.entries}  # Its answer may have been edited away.
    for at, message in enumerate(messages):
        for call in planned_calls(message, tools) if isinstance(message, AIMessage) else ():
            later = [m for m in messages[at:] if isinstance(m, ToolMessage) and TOKENS in m.response_metadata]
            has_run = (call.tool, call.id) in on_record or any(answer.tool_call_id == call.id for answer in later)
            if has_run or not turns.is_protected(call.function):
                continue
            turns.record_failure(state, turns.member_of(attempt, call))
            for entry in (entry for answer in later if answer.status != "error" for entry in _successes(answer)):
                state.calls.add(entry, state.calls.locate())
            if (parent := turns.enclosing_call(attempt)) is not None:
                parent.fail()


def _successes(answer: ToolMessage) -> list[Entry]:
    """A cancel has no token."""
    obtained = [pb.CallOutcome(end=pb.CallEnd.OBTAINED, token=token) for token in answer.response_metadata[TOKENS]]
    return [Entry(outcome, answer.name or "") for outcome in obtained or [pb.CallOutcome()]]


def _read_if_sub_agent(graph: Pregel[Any], state: Any) -> Any:
    if (attempt := current_attempt()) is not None and (parent := turns.enclosing_call(attempt)) is not None:
        messages = _since_the_user(messages_of(state))
        _record_calls_that_never_ran(attempt, graph, messages)
        if _odd_reason(messages):
            turns.sub_agent_cut_off(attempt._state, parent)
    return state


_invoke, _ainvoke = Pregel.invoke, Pregel.ainvoke


@wraps(_invoke)
def _invoke_and_read(graph: Pregel[Any], *args: Any, **options: Any) -> Any:
    return _read_if_sub_agent(graph, _invoke(graph, *args, **options))


@wraps(_ainvoke)
async def _ainvoke_and_read(graph: Pregel[Any], *args: Any, **options: Any) -> Any:
    return _read_if_sub_agent(graph, await _ainvoke(graph, *args, **options))


Pregel.invoke = _invoke_and_read  # type: ignore[method-assign, assignment]
Pregel.ainvoke = _ainvoke_and_read  # type: ignore[method-assign, assignment]
