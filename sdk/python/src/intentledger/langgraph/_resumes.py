"""Keeps a second copy of an answer from reaching the next question.

LangGraph gives an answer that names no interrupt to whichever asks next, so such an answer is refused. It takes the
id of a task's first interrupt for that of any later one too. So this wraps the function that hands a task its answers.
Outside an attempt it is as it was.
"""

import itertools
from collections.abc import Mapping
from typing import Any

from langgraph._internal._constants import NULL_TASK_ID
from langgraph.checkpoint.base import CheckpointTuple, PendingWrite
from langgraph.pregel import _algo
from langgraph.pregel._utils import is_xxh3_128_hexdigest
from langgraph.types import Command, _interrupt_id

from .._core.attempt import KEY_PREFIX, AttemptState
from .._current import current_attempt
from ..errors import Invalid, Stale

NAME_IT = (
    "an answer must name its question, or a second copy of it could approve the next one. "
    "Resume with Command(resume={question.id: answer})"
)
_BY_ORDER = (
    "STALE: this thread knows its answers only by their order, so one could approve another question. "
    "Start the run anew, with its first input"
)
_KEEPS_ITS_OWN = f"{KEY_PREFIX}keeps-its-answers"


def refuse_unnamed(input: Any) -> None:
    if not isinstance(input, Command) or (answers := input.resume) is None:
        return
    if not (isinstance(answers, dict) and all(isinstance(id, str) and is_xxh3_128_hexdigest(id) for id in answers)):
        raise Invalid(NAME_IT)


def refuse_answers_by_order(head: CheckpointTuple | None, memo: Mapping[str, Any], *, is_in_node: bool) -> None:
    """Raises Stale for a thread that holds answers which would now reach other questions than their own.

    A pause whose memo has "slots" is from release 0.8.0, whose guards and steps took their turn among a node's own
    interrupts. A graph outside the attempt may be given unnamed answers, which its steps never see.
    """
    writes = [] if head is None or is_in_node else head.pending_writes or []
    has_unnamed = any((task, channel) == (NULL_TASK_ID, "__resume__") for task, channel, _ in writes)
    if has_unnamed or memo.get("slots") or (is_in_node and "slots" in memo):
        raise Stale(_BY_ORDER)


def refuse_answers_of_a_step(a: AttemptState, scratchpad: Any) -> None:
    """The same for a step that begins in a node. Under 0.8.0 it left its answers in the node's own list."""
    taken = scratchpad.interrupt_counter()
    object.__setattr__(scratchpad, "interrupt_counter", itertools.count(taken).__next__)
    if len(scratchpad.resume) > taken and a.ref.epoch > 1 and _KEEPS_ITS_OWN not in a.decisions:
        raise Stale(_BY_ORDER)
    a.guards.answers[_KEEPS_ITS_OWN] = b"true"


_scratchpad: Any = _algo._scratchpad


def _scratchpad_in_attempt(
    parent: Any, writes: list[PendingWrite], task: str, namespace: str, answers: dict[str, Any] | None, *rest: Any
) -> Any:
    is_answered = answers and any((write[0], write[1]) == (task, "__resume__") and write[2] for write in writes)
    if answers and is_answered and current_attempt() is not None:
        answers = {id: answer for id, answer in answers.items() if id != _interrupt_id(namespace, 0)}
    return _scratchpad(parent, writes, task, namespace, answers, *rest)


_algo._scratchpad = _scratchpad_in_attempt  # type: ignore[assignment]
