"""The values in the SDK's signatures."""

import time
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import date
from functools import cached_property
from typing import Any, Literal, NamedTuple, cast

from . import _clock
from ._gen.intentledger.v1 import ledger_pb as pb
from ._values import decode

State = Literal["claimed", "in_doubt", "found", "committed", "cancelling", "compensated", "void", "stray", "duplicate"]
IfDiffers = Literal["refuse", "keep", "replace"]

_EPOCH = date(1970, 1, 1).toordinal()


class Span(NamedTuple):
    """A half-open range: `start` is in it, and `end` is not."""

    start: int
    end: int

    def dates(self) -> tuple[date, date]:
        """The inverse of `nights`."""
        return date.fromordinal(_EPOCH + self.start), date.fromordinal(_EPOCH + self.end)


def day(when: date | str) -> int:
    """The days from 1970-01-01 to a calendar date. A datetime counts as the date in its own zone."""
    return (date.fromisoformat(when) if isinstance(when, str) else when).toordinal() - _EPOCH


def nights(check_in: date | str, check_out: date | str) -> Span:
    """The span of a stay. The day of check-out is free for the next one."""
    return Span(day(check_in), day(check_out))


@dataclass(frozen=True)
class Intent:
    """What an effect is for. Effects of a task whose intents overlap exclude each other.

    An absent subject or span overlaps any.
    """

    kind: str
    subject: str = ""
    span: Span | None = None


class Claim:
    """The ledger's record of one provider call."""

    def __init__(self, message: pb.Claim | None, born: float | None = None) -> None:
        assert message is not None and message.intent is not None
        intent, span = message.intent, message.intent.span
        self.token = message.token
        self.task = message.task
        self.step = message.step
        self.epoch = message.epoch
        self.intent = Intent(intent.kind, intent.subject, None if span is None else Span(span.from_, span.to))
        self.state = cast(State, message.state.name.lower())
        self.provider = message.provider
        self.budget = message.budget
        self.amount = message.amount
        self.fence = message.fence
        self.commit_seq = message.commit_seq
        self.claimed_at = message.claimed_at_ms / 1000
        self.search_only = message.search_only
        """No check may repeat its call: a clock was seen to be wrong, or it was open at a restore."""
        self._earliest = self.claimed_at - message.worker_lag_ms / 1000
        self._born = born  # By `_clock.now`, for a claim that came with a chore.
        self.raw_request = message.request
        self.raw_receipt = message.receipt

    @property
    def age(self) -> float:
        """The greatest age, in seconds, that the claiming worker's, the cluster's and this clock suggest."""
        by_the_cluster = 0 if self._born is None else _clock.now() - self._born
        return max(time.time() - self._earliest, by_the_cluster)

    @cached_property
    def request(self) -> Any:
        return decode(self.raw_request)

    @cached_property
    def receipt(self) -> Any:
        return decode(self.raw_receipt)

    def __repr__(self) -> str:  # No payloads, since this ends up in logs.
        return f"<Claim {self.token} {self.state} {self.intent} at {self.provider!r}>"


def free(want: Span, holders: Iterable[Claim]) -> list[Span]:
    """The runs of `want` that none of the holders covers. They are usually the `claims` of a Conflict."""
    want = Span(*want)
    runs, start = [], want.start
    for held in [*sorted(c.intent.span or want for c in holders), Span(want.end, want.end)]:
        if start < (end := min(held.start, want.end)):
            runs.append(Span(start, end))
        start = max(start, held.end)
    return runs


@dataclass(frozen=True)
class Performed:
    """The committed effect in a slot."""

    claim: Claim
    existed: bool = False
    """It was there already, and no call was made."""
    differs: bool = False
    """It is not what was asked for, and stands because `if_differs` said to keep it."""

    @property
    def receipt(self) -> Any:
        return self.claim.receipt


class Budget(NamedTuple):
    limit: int
    reserved: int
    spent: int


@dataclass(frozen=True)
class Task:
    """A task's budgets, and its claims that are under way, unresolved or duplicates."""

    budgets: dict[str, Budget]
    open: list[Claim]
    version: int
