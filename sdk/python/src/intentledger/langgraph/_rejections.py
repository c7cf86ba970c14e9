"""Finds the protected calls that never came to a tool node. A node may reject one with no pause."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any
from weakref import WeakKeyDictionary

from langchain_core.messages import AIMessage, ToolMessage

from .._adapter import turns
from .._base import BaseAttempt
from .._core import journal
from .._core.attempt import AttemptState
from .._core.record import Entry
from .._gen.intentledger.v1 import ledger_pb as pb
from ._memory import TOKENS, Place
from ._turns import planned_calls, tools_of


@dataclass
class Agent:
    graph: object
    has_rejection: bool = False


sub_agents: WeakKeyDictionary[AttemptState, dict[str, Agent]] = WeakKeyDictionary()
"""The graphs that tools are running, by the start of their namespaces."""


def save_rejections(attempt: BaseAttempt, graph: object, messages: Sequence[Any], metadata: dict[str, Any]) -> None:
    """Journals those among the messages that a node is given. It may remove them, and its worker may then die."""
    state, namespace = attempt._state, metadata.get("langgraph_checkpoint_ns", "")
    around = [agent for within, agent in list(sub_agents.get(state, {}).items()) if namespace.startswith(within)]
    whole_thread = Place(thread=str(metadata.get("thread_id")), tasks=[], checkpoints={})
    agent = around[-1] if around else Agent(graph)
    agent.has_rejection |= record_calls_that_never_ran(attempt, agent.graph, messages, whole_thread)
    if state.calls.unsaved:
        attempt._engine.run(attempt._job(journal.save))


def record_calls_that_never_ran(
    attempt: BaseAttempt, graph: object, messages: Sequence[Any], place: Place | None = None
) -> bool:
    """A call that is malformed, or that another node rejects, never comes to a tool node.

    Each is recorded as failed, followed again by what the model has obtained since, which may make it good.
    Returns whether there was any that was not on record.
    """
    state, tools, found = attempt._state, tools_of(graph), False
    on_record = {(entry.tool, entry.call) for entry in state.calls.entries}  # Its answer may have been edited away.
    for at, message in enumerate(messages):
        for call in planned_calls(message, tools) if isinstance(message, AIMessage) else ():
            later = [m for m in messages[at:] if isinstance(m, ToolMessage) and TOKENS in m.response_metadata]
            has_run = (call.tool, call.id) in on_record or any(answer.tool_call_id == call.id for answer in later)
            if has_run or not turns.is_protected(call.function):
                continue
            turns.record_failure(state, turns.member_of(attempt, call), place=place)
            for entry in (entry for answer in later if answer.status != "error" for entry in _successes(answer)):
                state.calls.add(entry, place or state.calls.locate())
            found = True
    return found


def _successes(answer: ToolMessage) -> list[Entry]:
    """A cancel has no token."""
    obtained = [pb.CallOutcome(end=pb.CallEnd.OBTAINED, token=token) for token in answer.response_metadata[TOKENS]]
    return [Entry(outcome, answer.name or "") for outcome in obtained or [pb.CallOutcome()]]
