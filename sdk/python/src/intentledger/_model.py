"""The values in the SDK's signatures."""

import time
from collections.abc import Iterable, Sequence
from dataclasses import KW_ONLY, dataclass
from datetime import date, datetime, timedelta
from functools import cache
from typing import Any, Literal, NamedTuple, cast

from . import _clock
from ._gen.intentledger.v1 import ledger_pb as pb
from ._lazy import lazy
from ._money import HasPart, Part, part_from, word
from ._values import decode

State = Literal[
    "claimed", "in_doubt", "found", "committed", "cancelling", "compensated", "void", "stray", "duplicate", "amended"
]
IfDiffers = Literal["refuse", "keep", "replace", "swap", "keep_or_swap"]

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


def intent_message(intent: Intent) -> pb.Intent:
    span = None if intent.span is None else pb.Span(from_=intent.span.start, to=intent.span.end)
    return pb.Intent(kind=intent.kind, subject=intent.subject, span=span)


class Follows(NamedTuple):
    """The effect that a claim takes the place of."""

    token: str
    how: Literal["replace", "swap", "amend"]


class Amended(HasPart):
    """An earlier part of an effect. `amount` was the effect's total after it."""

    def __init__(self, message: pb.Amended) -> None:
        self.token, self.amount = message.token, message.amount
        self.part = part_from(message.part, message.token, message.amount)
        self.receipt_left_out = message.receipt_left_out
        """The answer had no room for it. Reading `receipt` then raises, so that no cancel passes over this part."""
        self._receipt = message.receipt

    @property
    def receipt(self) -> Any:
        if self.receipt_left_out:
            raise LookupError(f"the answer had no room for the receipt of {self.token}: find that part by its token")
        return decode(self._receipt)

    def __repr__(self) -> str:
        return f"<Amended {self.token} {self.amount}>"


@cache
def _state_of(state: pb.ClaimState) -> State:
    return cast(State, state.name.lower())


class Claim(HasPart):
    """The ledger's record of one provider call."""

    def __init__(self, message: pb.Claim | None, born: float | None = None, *, for_check: bool = False) -> None:
        assert message is not None and message.intent is not None
        self.token = message.token
        self.task = message.task
        self.step = message.step
        self.epoch = message.epoch
        self._intent, self._part, self._total = message.intent, message.part, message.amount
        self.state = _state_of(message.state)
        self.provider = message.provider
        self.budget = message.budget
        self.accounts, self.exclusive = message.accounts, message.exclusive
        self.amount_unknown, self.request_unknown = message.amount_unknown, message.request_unknown
        """Reading `amount` or `request` then raises, so that nothing is sent on a made-up 0."""
        self._amount = self.part.amount if for_check else message.amount
        self.refunded = message.refunded
        """What was given back, of it and of the effects that it replaces."""
        self.lineage = message.lineage or message.token
        """The first token of the room or payment that this continues, across changes and cancellations."""
        self.stopped_step = message.stopped_step
        """With the loose end "step_died": the step to retry."""
        self.loose_ends = list(map(word, message.loose_ends))
        """Why it is listed for a person."""
        self.why, self.remedy = message.why, message.remedy
        """In a task's `open`: its loose ends in words, and what clears them."""
        self.fence = message.fence
        self.commit_seq = message.commit_seq
        self.claimed_at = message.claimed_at_ms / 1000
        self.search_only = message.search_only
        """No check may repeat its call: a clock was seen to be wrong, or it was open at a restore."""
        self.pending = message.pending
        """The provider has accepted the call, and its result is still to come."""
        self.assumed, self.assumed_by = message.assumed, message.assumed_by
        """Nobody knows whether its call was made. It counts as made, by the order of the key with that name."""
        self.no_check = message.no_check
        """It is in doubt, and its provider's worker cannot ask, so it waits for a person."""
        self.unfounded = message.unfounded
        """An effect that it needs has gone."""
        self.ended = message.ended
        """Its provider has said that it failed, lapsed or was cancelled there."""
        self.disputed = message.disputed
        """That was said of a part of this amended effect, so a person must look."""
        self.grouped = message.grouped
        self.trace_id = message.trace_id
        """Of the OpenTelemetry trace in which it was claimed, or empty."""
        self.summary = message.summary
        """One line for a model. Only a claim that the ledger refused or handed over has it."""
        base = message.follows
        self.follows = None if base is None else Follows(base.token, cast(Any, base.how.name.lower()))
        self._amended = list(map(Amended, message.amended))
        self._amended_was_read = False
        self._original_request = message.amended[0].request if message.amended else None
        self._earliest = self.claimed_at - message.worker_lag_ms / 1000
        self._born = born  # By `_clock.now`, for a claim that came with a chore.
        self.payloads_left_out = message.payloads_left_out
        """The answer had no room for `request`, `receipt` and `amended`. Never so in a check, or from `inherited`."""
        self.raw_request = message.request
        self.raw_receipt = message.receipt

    @lazy
    def intent(self) -> Intent:
        return intent_from(self._intent)

    @lazy
    def part(self) -> Part:  # type: ignore[override]
        """This call's own terms. `amount` is the sale's total, but in a check it is `part.amount`, as in the grant."""
        return part_from(self._part, self.token, self._total)

    @property
    def age(self) -> float:
        """The greatest age, in seconds, that the claiming worker's, the cluster's and this clock suggest."""
        by_the_cluster = 0 if self._born is None else _clock.now() - self._born
        return max(time.time() - self._earliest, by_the_cluster)

    @property
    def amended(self) -> list[Amended]:
        """What this amendment changes, the original first. A cancel must undo all of them, and this one."""
        self._amended_was_read = True
        return self._amended

    @property
    def cancel_key(self) -> str:
        """A cancel's idempotency key. It is the same in each repeat, and new once a cancellation has failed."""
        return f"{self.token}-cancel-{self.part.failed_cancels}"

    @property
    def amount(self) -> int:
        if self.amount_unknown:
            raise LookupError(f"the amount of {self.token} is unknown, until a person settles it with one")
        return self._amount

    @lazy
    def request(self) -> Any:
        if self.request_unknown:
            raise LookupError(f"{self.token} was imported without its request")
        return decode(self.raw_request)

    @property
    def original_request(self) -> Any:
        """The request that first made the effect. An amendment's own `request` has only its change."""
        return self.request if self._original_request is None else decode(self._original_request)

    @property
    def sale_receipt(self) -> Any:
        """The receipt of the call that opened its sale, such as the hold that it captures."""
        return self._amended[0].receipt if self._amended else self.receipt

    @lazy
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


class Needs(list[Claim]):
    """The effects that a call needs, oldest first, as a function that prices it is given them."""

    refunded = 0
    """What was given back of the charge that the call would replace. It is 0 if the ledger takes that off itself."""


def total(needs: Iterable[Claim]) -> int:
    """The sum of their amounts. Raises ValueError if their currencies differ, or with none named, their budgets."""
    needs = list(needs)
    currencies = {need.currency for need in needs}
    if len(named := currencies - {""}) > 1:
        raise ValueError(f"amounts in {sorted(named)} cannot be added")
    if "" in currencies and len(budgets := {need.budget for need in needs}) > 1:
        raise ValueError(f"amounts of the budgets {sorted(budgets)} cannot be added")
    return sum(need.amount for need in needs)


@dataclass(frozen=True)
class Performed:
    """The committed effect in a slot."""

    claim: Claim
    existed: bool = False
    """It was there already, and no call was made."""
    differs: bool = False
    """It is not what was asked for, and stands because `if_differs` said to keep it."""
    amended_to: Claim | None = None
    """The call repeats one whose effect has since been amended. This is what stands now."""
    advice: str = ""
    """With `differs`: what to tell a model."""

    @property
    def receipt(self) -> Any:
        return self.claim.receipt

    @property
    def token(self) -> str:
        return self.claim.token

    @property
    def pending(self) -> bool:
        return self.claim.pending

    @property
    def assumed(self) -> bool:
        return self.claim.assumed


@dataclass(frozen=True)
class Standing:
    """The effects in force in a task, at one moment."""

    effects: list[Claim]
    """In the order of their commits. Some may be pending, unfounded, being cancelled or duplicates."""
    totals: dict[str, int]
    """What is paid, by kind. A kind with an unknown amount, or with several budgets or currencies, is left out."""
    needs: dict[str, list[str]]
    """By an effect's token, the tokens of the standing effects that it needs."""
    uncommitted: int
    """How many claims are under way or in doubt. Their effects may exist too."""
    totals_by_budget: dict[tuple[str, str], int]
    """By kind and budget. One with an unknown amount, or with several currencies, is left out."""
    totals_by_currency: dict[tuple[str, str], int]
    """By kind and currency."""
    held: dict[str, int]
    """As `totals`, for what is held and not yet paid. A kind with no hold is left out."""
    uncommitted_totals: dict[tuple[str, str], int]
    """As `totals_by_currency`, for effects that exist and were never committed, such as a late duplicate."""


class Budget(NamedTuple):
    limit: int
    reserved: int
    spent: int


@dataclass(frozen=True)
class Deadline:
    """Effects that a task must have in time. A hold or a pending payment does not count."""

    requires: Sequence[Intent]
    """With none, the task has no deadline."""
    _: KW_ONLY
    within: float | timedelta | None = None
    """In seconds from when it is first set, so that a retry does not move it. Give this or `at`."""
    at: datetime | None = None
    otherwise: Literal["list", "cancel"] = "list"
    """Whether the effects that stand are then listed for a person, or the task is closed and they are cancelled."""


@dataclass(frozen=True)
class Task:
    """A task's budgets, and its claims that are under way, unresolved or listed for a person."""

    budgets: dict[str, Budget]
    open: list[Claim]
    version: int
    currencies: dict[str, str]
    """By budget, for those that have one."""
    deadline: Deadline | None
    overdue: list[Intent]
    """What the deadline requires and the task lacks, once it has passed."""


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
    actor: str = ""
    """The name of the key that caused it, if one did."""
