"""Money as its callers state it. docs/money.md has the rules."""

from dataclasses import dataclass
from typing import Any, Literal, cast

from ._gen.intentledger.v1 import money_pb

Purpose = Literal["book", "charge", "hold", "capture", "release", "add", "refund"]
FollowUp = Literal["capture", "release", "add", "refund"]


def word(value: Any) -> Any:
    """An enum's value in lower case, or "" if it is unset."""
    return value.name.lower() if value else ""


@dataclass(frozen=True)
class Part:
    """One provider call of a sale, and the sale's totals after it. Amounts are in minor units."""

    purpose: Purpose | Literal[""]
    """Empty unless the caller stated one."""
    amount: int
    """What to send to the provider: 80 for a refund of 80. With no purpose, it is the sale's total."""
    currency: str
    key: str
    sale: str
    """The token of the sale's first part."""
    paid: int
    held: int
    releases_rest: bool = False
    failed: bool = False
    """It was made, and its provider has reported since that it failed."""
    failed_cancels: int = 0
    """How often a cancellation of the sale has failed. Put it in the next one's key, or the provider replays that."""


def part_from(message: money_pb.Part | None, token: str, total: int) -> Part:
    if (m := message) is None:
        return Part("", total, "", "", token, total, 0)
    purpose, amount = (cast(Any, word(m.purpose)), m.amount) if m.stated else (cast(Any, ""), total)
    sale = m.sale or token
    return Part(purpose, amount, m.currency, m.key, sale, m.paid, m.held, m.releases_rest, m.failed, m.failed_cancels)


class HasPart:
    """Short names for the fields of `part`."""

    part: Part

    @property
    def purpose(self) -> Purpose | Literal[""]:
        return self.part.purpose

    @property
    def currency(self) -> str:
        return self.part.currency

    @property
    def key(self) -> str:
        return self.part.key

    @property
    def sale(self) -> str:
        return self.part.sale

    @property
    def paid(self) -> int:
        return self.part.paid

    @property
    def held(self) -> int:
        return self.part.held


@dataclass(frozen=True)
class Entry:
    """One move of money. It never changes: a correction is another entry."""

    id: int
    """Its place in the task's order. It rises, with gaps."""
    at: float
    """Unix time."""
    token: str
    sale: str
    purpose: Purpose | Literal["cancel"]
    key: str
    source: Literal["answer", "check", "report", "person", "opening"]
    provider: str
    kind: str
    budget: str
    accounts: tuple[str, ...]
    currency: str
    paid: int
    """This and the next two are signed changes. A refund of 80 is paid -80 and refunded 80."""
    held: int
    refunded: int


def entry_from(m: money_pb.Entry) -> Entry:
    names = "id", "token", "sale", "key", "provider", "kind", "budget", "currency", "paid", "held", "refunded"
    same = {name: getattr(m, name) for name in names}
    return Entry(at=m.at_ms / 1000, purpose=word(m.purpose), source=word(m.source), accounts=tuple(m.accounts), **same)
