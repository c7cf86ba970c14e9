"""Limits and slots that many tasks share. docs/accounts.md has the rules."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Literal, NamedTuple, cast

from ._gen.intentledger.v1 import accounts_pb as pb
from ._model import Span

Period = Literal["day", "week", "month"]
Accounts = str | Sequence[str]
"""One account's name, or several."""


@dataclass(frozen=True)
class Account:
    """A limit, and what is used of it in one period. Amounts are in minor units."""

    name: str
    limit: int
    used: int
    currency: str
    every: Period | None
    zone: str
    recounting: bool
    """It is being counted again after a restore, so `used` is not whole."""

    @property
    def left(self) -> int:
        return max(self.limit - self.used, 0)


class Holder(NamedTuple):
    """A task that holds an exclusive slot."""

    task: str
    span: Span | None


def account_from(m: pb.Account | None) -> Account:
    assert m is not None
    every = cast(Period, m.period.name.lower()) if m.period else None
    return Account(m.name, m.limit, m.used, m.currency, every, m.time_zone, m.recounting)


def holder_from(m: pb.SlotHolder) -> Holder:
    return Holder(m.task, Span(m.from_, m.to) if m.from_ != m.to else None)
