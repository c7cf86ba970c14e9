"""Hands LangGraph's answers to the guard of a call that a node makes.

LangGraph gives a node its old answers each time that it runs. If a person edits the state with their yes, the call is
Stale, and would be so at every resume. So that yes is marked as spent, and the guard asks about the call as it now is.
"""

import dataclasses
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from typing import Any

import xxhash
from langchain_core.runnables.config import var_child_runnable_config
from langgraph.types import Command

from .._core.guards import Asker, Askers
from .._gen.intentledger.v1 import ledger_pb as pb

_SCRATCHPAD = "__pregel_scratchpad"


class Answers(Askers):
    """Those of a graph that resumes a pause."""

    def __init__(self, input: Any, memo: Mapping[str, Any], *, edited: bool) -> None:
        self.edited, self.had_a_no = edited, False
        self.spent: dict[str, list[int]] = dict(memo.get("spent", {}))
        """By the namespace of a task, the places in its list of answers."""
        self._command = input if isinstance(input, Command) and input.resume is not None else None
        update = repr(self._command.update) if self._command and self._command.update else ""
        self._digest = update and xxhash.xxh3_64_hexdigest(ascii(update).encode())
        self._spent_by = memo.get("spent_by", "")

    def asker(self) -> Asker:
        config = var_child_runnable_config.get() or {}
        return _NodeAsker(self, config) if _SCRATCHPAD in config.get("configurable", {}) else Asker()

    @property
    def unasked(self) -> pb.Guard:
        return pb.Guard.ASKED_NOBODY if self.edited or self.had_a_no else pb.Guard.UNSPECIFIED

    def memo(self) -> dict[str, Any]:
        return {"spent": self.spent, "spent_by": self._digest or self._spent_by} if self.spent else {}

    @property
    def brings_new(self) -> bool:
        """The Command whose yes was spent may be delivered again."""
        return self._command is not None and not (self._digest and self._digest == self._spent_by)


class _NodeAsker(Asker):
    def __init__(self, answers: Answers, config: Any) -> None:
        self._answers, self._config, task = answers, config, config["configurable"]
        self._scratchpad, self._task = task[_SCRATCHPAD], task["checkpoint_ns"]
        self._taken: list[int] = []
        # LangGraph keeps an answer that names no interrupt, and would give it to the next question as well.
        is_new = answers.brings_new and not task.get("__pregel_resume_map")
        self._takes_unnamed = is_new or self._task not in answers.spent

    @contextmanager
    def running(self) -> Iterator[None]:
        own = dataclasses.replace(self._scratchpad, interrupt_counter=self._next_place, get_null_resume=self._unnamed)
        config = self._config | {"configurable": self._config["configurable"] | {_SCRATCHPAD: own}}
        mark = var_child_runnable_config.set(config)
        try:
            yield
        finally:
            var_child_runnable_config.reset(mark)

    @property
    def verdict(self) -> pb.Guard:
        return pb.Guard.PASSED if self._taken else self._answers.unasked or pb.Guard.PASSED

    def declined(self) -> bool:
        self._answers.had_a_no |= bool(self._taken)
        return bool(self._taken)

    def spend_answers(self) -> bool:
        if not (self._answers.edited and self._taken):
            return False
        self._answers.spent.setdefault(self._task, []).extend(range(self._taken[0], len(self._scratchpad.resume)))
        self._takes_unnamed = False
        return True

    def _next_place(self) -> int:
        places: Iterator[int] = iter(self._scratchpad.interrupt_counter, None)
        self._taken.append(next(place for place in places if place not in self._answers.spent.get(self._task, ())))
        return self._taken[-1]

    def _unnamed(self, consume: bool = False) -> Any:
        return self._scratchpad.get_null_resume(consume) if self._takes_unnamed else None
