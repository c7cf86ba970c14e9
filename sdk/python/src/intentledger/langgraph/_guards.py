"""Hands LangGraph's answers to the guard of a call that a node makes.

LangGraph gives a node its old answers each time that it runs. If a person edits the state with their yes, the call is
Stale, and would be so at every resume. So that yes is marked as spent, and the guard asks about the call as it now is.

LangGraph also knows an answer only by its place in a list. A retry that keeps its room would give the room's yes to the
flight, and so would a yes that is delivered twice. So a guard gets only the answers to questions about its own slot.

An answer that names no interrupt stays in its checkpoint, even once it is used. So a guard that has asked since it came
takes none until a new Command brings one. Only the outermost graph sees that, and this wraps the start of its loop.
"""

import dataclasses
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from typing import Any, NamedTuple

import xxhash
from langchain_core.runnables.config import var_child_runnable_config
from langgraph._internal._config import patch_configurable
from langgraph._internal._constants import NULL_TASK_ID
from langgraph.errors import GraphInterrupt
from langgraph.pregel._loop import PregelLoop
from langgraph.types import Command

from .._core.attempt import KEY_PREFIX
from .._core.effect import Effect
from .._core.guards import Asker, Askers
from .._gen.intentledger.v1 import ledger_pb as pb
from .._values import encode

_SCRATCHPAD, _REFUSED = "__pregel_scratchpad", f"{KEY_PREFIX}refused/"
_UNNAMED = "__intentledger_unnamed"


class _Unnamed(NamedTuple):
    """The answer that names no interrupt, as the outermost graph starts."""

    checkpoint: str = ""
    """Empty if there is none."""
    is_new: bool = False


_start = PregelLoop._first


def _start_and_note(loop: PregelLoop, **options: Any) -> Any:
    started = _start(loop, **options)
    given = (write[2] for write in loop.checkpoint_pending_writes if tuple(write[:2]) == (NULL_TASK_ID, "__resume__"))
    if not loop.is_nested and any(answer is not None for answer in given):
        brings_one = isinstance(loop.input, Command) and loop.input.resume is not None
        is_new = brings_one and not loop.config["configurable"].get("__pregel_resume_map")
        loop.config = patch_configurable(loop.config, {_UNNAMED: _Unnamed(loop.checkpoint["id"], is_new)})
    return started


PregelLoop._first = _start_and_note  # type: ignore[method-assign, assignment]


class _Question(NamedTuple):
    slot: str
    task: str
    place: int
    """Of its answer, in the task's list."""
    ids: list[str]


class Answers(Askers):
    """Those of a graph with a checkpointer. `memo` is empty unless it resumes a pause."""

    def __init__(self, input: Any, memo: Mapping[str, Any], decided: Mapping[str, Any], *, edited: bool) -> None:
        self.refused = {key: decision.value for key, decision in decided.items() if key.startswith(_REFUSED)}
        """The answers on which a guard has stopped its call. The checkpointer has none until its node ends."""
        self.edited, self.had_a_no, self.resumes = edited, False, bool(memo)
        self.slots: dict[str, str] = dict(memo.get("slots", {}))
        """By a task and a place in its list of answers, the slot that the question was about."""
        self.awaited = [_Question(*fields) for fields in memo["asking"]] if "asking" in memo else None
        """What the pause's guards asked, if that is known."""
        self.sees_commands = True
        """False within a node of another graph, which is the one that is given them."""
        self.asking: list[_Question] = []
        self.left_before: str = memo.get("left", "")
        """The checkpoint that already had an unnamed answer when the pause's guards asked."""
        self.left = self.left_before
        """The same for the next pause."""
        self.spent: dict[str, list[int]] = dict(memo.get("spent", {}))
        """By the namespace of a task, the places in its list of answers."""
        self._command = input if isinstance(input, Command) and input.resume is not None else None
        update = repr(self._command.update) if self._command and self._command.update else ""
        self._digest = update and _digest_of(update)
        self._spent_by = memo.get("spent_by", "")

    def asker(self, effect: Effect) -> Asker:
        config = var_child_runnable_config.get() or {}
        return _NodeAsker(self, config, effect) if _SCRATCHPAD in config.get("configurable", {}) else Asker()

    @property
    def unasked(self) -> pb.Guard:
        return pb.Guard.ASKED_NOBODY if self.edited or self.had_a_no else pb.Guard.UNSPECIFIED

    def refusals(self) -> dict[str, bytes]:
        return dict(self.refused)

    def memo(self) -> dict[str, Any]:
        spent = {"spent": self.spent, "spent_by": self._digest or self._spent_by} if self.spent else {}
        return {"slots": self.slots, "asking": self.asking, "left": self.left, **spent}

    @property
    def brings_new(self) -> bool:
        """The Command whose yes was spent may be delivered again."""
        return self._command is not None and not (self._digest and self._digest == self._spent_by)


def _digest_of(value: object) -> str:
    return xxhash.xxh3_64_hexdigest(ascii(value).encode())


class _NodeAsker(Asker):
    def __init__(self, answers: Answers, config: Any, effect: Effect) -> None:
        self._answers, self._config, task = answers, config, config["configurable"]
        self._scratchpad, self._task = task[_SCRATCHPAD], task["checkpoint_ns"]
        self._taken: list[int] = []
        intent, terms = effect.request.intent or pb.Intent(), effect.request.terms
        self._slot = _digest_of((intent.to_binary(), (int(terms.purpose), terms.key) if terms else (0, "")))
        self._named = task.get("__pregel_resume_map") or {}
        # LangGraph keeps an answer that names no interrupt, and would give it to the next question as well.
        is_new = answers.brings_new and not self._named
        self._takes_unnamed = is_new or self._task not in answers.spent
        self._given = _Unnamed(*task.get(_UNNAMED, ()))

    @contextmanager
    def running(self) -> Iterator[None]:
        own = dataclasses.replace(self._scratchpad, interrupt_counter=self._next_place, get_null_resume=self._unnamed)
        config = self._config | {"configurable": self._config["configurable"] | {_SCRATCHPAD: own}}
        mark = var_child_runnable_config.set(config)
        try:
            yield
        except GraphInterrupt as pause:
            self._note_question([interrupt.id for interrupt in pause.args[0]])
            raise
        finally:
            var_child_runnable_config.reset(mark)

    @property
    def verdict(self) -> pb.Guard:
        return pb.Guard.PASSED if self._taken else self._answers.unasked or pb.Guard.PASSED

    def declined(self) -> bool:
        is_a_no = self._answers.resumes and bool(self._taken)
        self._answers.had_a_no |= is_a_no
        if is_a_no and self._taken[-1] < len(self._scratchpad.resume):
            self._answers.refused.setdefault(*self._answer_at(self._taken[-1]))
        return is_a_no

    def was_refused(self) -> bool:
        given = (self._answer_at(place) for place in self._taken if place < len(self._scratchpad.resume))
        return any(self._answers.refused.get(key, answer) != answer for key, answer in given)

    def _answer_at(self, place: int) -> tuple[str, bytes]:
        answer = self._scratchpad.resume[place]
        with suppress(Exception):  # As JSON, it is the same once it has been stored.
            answer = encode(answer)
        return _REFUSED + self._key(place), encode(_digest_of(answer))

    def spend_answers(self) -> bool:
        if not (self._answers.edited and self._taken):
            return False
        self._answers.spent.setdefault(self._task, []).extend(range(self._taken[0], len(self._scratchpad.resume)))
        self._takes_unnamed = False
        return True

    def _key(self, place: int) -> str:
        return _digest_of((self._task, place))

    def _is_awaited(self) -> bool:
        return self._answers.awaited is None or any(q.slot == self._slot for q in self._answers.awaited)

    def _is_own(self, place: int) -> bool:
        # LangGraph takes the id of a task's first question for that of any later one.
        asked_here = (q for q in self._answers.awaited or () if (q.task, q.place) == (self._task, place))
        if self._named and any(self._named.keys().isdisjoint(q.ids) for q in asked_here):
            return False
        slot = self._answers.slots.get(self._key(place))  # There is none after an edit, which renames the task.
        return self._is_awaited() if slot is None else slot == self._slot

    def _next_place(self) -> int:
        answers, place = self._answers, self._scratchpad.interrupt_counter()
        while place in answers.spent.get(self._task, ()) or self._passes_over(place):
            place = self._scratchpad.interrupt_counter()
        if place <= len(self._scratchpad.resume) and self._is_own(place):
            answers.slots[self._key(place)] = self._slot
        self._taken.append(place)
        return self._taken[-1]

    def _passes_over(self, place: int) -> bool:
        if place >= len(self._scratchpad.resume) or self._is_own(place):
            return False
        if self._answers.slots.get(self._key(place), self._slot) == self._slot:  # It is no other call's either.
            self._answers.slots[self._key(place)] = ""
        return True

    def _unnamed(self, consume: bool = False) -> Any:
        if self._given.checkpoint and self._given == _Unnamed(self._answers.left_before, is_new=False):
            return None
        place = len(self._scratchpad.resume)
        is_next = not self._taken or (self._taken[-1] == place and self._is_own(place))
        if self._takes_unnamed and self._is_awaited() and is_next:
            return self._scratchpad.get_null_resume(consume)
        # The checkpointer keeps an answer that nobody has taken, and it must not pass for the next.
        is_shown = not self._taken or self._taken[-1] == place
        if self._answers.sees_commands and is_shown and self._scratchpad.get_null_resume(True) is not None:
            self._answers.spent.setdefault(self._task, [])
        return None

    def _note_question(self, ids: list[str]) -> None:
        answers, self._answers.left = self._scratchpad.resume, self._given.checkpoint or self._answers.left
        if self._taken and self._taken[-1] > len(answers):  # A parallel call's question is the one that is shown.
            return
        self._answers.asking.append(_Question(self._slot, self._task, len(answers), ids))
        if self._taken:
            self._answers.slots[self._key(len(answers))] = self._slot
        if answers:  # LangGraph saves none that was passed over, so the next would land in its place.
            self._config["configurable"]["__pregel_send"]([("__resume__", answers)])
