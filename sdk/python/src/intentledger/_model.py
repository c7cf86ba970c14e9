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

State = Literal[
    "claimed", "in_doubt", "found", "committed", "cancelling", "compensated", "void", "stray", "duplicate", "amended"
]
IfDiffers = Literal["refuse", "keep", "replace", "swap"]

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


def intent_from(message: pb.Intent) -> Intent:
    span = message.span
    return Intent(message.kind, message.subject, None if span is None else Span(span.from_, span.to))


class Follows(NamedTuple):
    """The effect that a claim takes the place of."""

    token: str
    how: Literal["replace", "swap", "amend"]


class Amended(NamedTuple):
    """An effect as it was before an amendment. `amount` was its total then."""

    token: str
    receipt: Any
    amount: int


class Claim:
    """The ledger's record of one provider call."""

    def __init__(self, message: pb.Claim | None, born: float | None = None) -> None:
        assert message is not None and message.intent is not None
        self.token = message.token
        self.task = message.task
        self.step = message.step
        self.epoch = message.epoch
        self.intent = intent_from(message.intent)
        self.state = cast(State, message.state.name.lower())
        self.provider = message.provider
        self.budget = message.budget
        self.amount = message.amount
        self.fence = message.fence
        self.commit_seq = message.commit_seq
        self.claimed_at = message.claimed_at_ms / 1000
        self.search_only = message.search_only
        """No check may repeat its call: a clock was seen to be wrong, or it was open at a restore."""
        self.pending = message.pending
        """The provider has accepted the call, and its result is still to come."""
        self.unfounded = message.unfounded
        """An effect that it needs has gone."""
        self.ended = message.ended
        """Its provider has said that it failed, lapsed or was cancelled there."""
        self.disputed = message.disputed
        """That was said of a part of this amended effect, so a person must look."""
        self.grouped = message.grouped
        self.claimed_amount: int | None = None
        """In a task's log, for an effect that has been amended: what was claimed, if the actual amount is another."""
        self.trace_id = message.trace_id
        """Of the OpenTelemetry trace in which it was claimed, or empty."""
        base = message.follows
        self.follows = None if base is None else Follows(base.token, cast(Any, base.how.name.lower()))
        self.amended = [Amended(part.token, decode(part.receipt), part.amount) for part in message.amended]
        """What this amendment changes, the original first. A cancel must undo all of them, and this one."""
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

    @property
    def token(self) -> str:
        return self.claim.token

    @property
    def pending(self) -> bool:
        return self.claim.pending


@dataclass(frozen=True)
class Standing:
    """The effects in force in a task, at one moment."""

    effects: list[Claim]
    """In the order of their commits. Some may be pending, unfounded, being cancelled or duplicates."""
    totals: dict[str, int]
    """Of their actual amounts, by kind."""
    needs: dict[str, list[str]]
    """By an effect's token, the tokens of the standing effects that it needs."""
    uncommitted: int
    """How many claims are under way or in doubt. Their effects may exist too."""


class Budget(NamedTuple):
    limit: int
    reserved: int
    spent: int


@dataclass(frozen=True)
class Task:
    """A task's budgets, and its claims that are under way, unresolved, duplicates, unfounded or disputed."""

    budgets: dict[str, Budget]
    open: list[Claim]
    version: int


@dataclass(frozen=True)
class Event:
    """One entry of a task's history."""

    at: float
    """Unix time, by the clock of the leader then."""
    kind: str
    """One of set, began, ended, decided, granted, moved, accounted, related and closed."""
    text: str
    """The event in words. It holds users' text."""
    step: str
    epoch: int
    claim: Claim | None
    """As it was afterwards, without its request and receipt."""
    payload: Any
    """The decision's value, the grant's request, the receipt that came, or the step's result."""
