"""A namespace's entries, effects and loose ends, as they happen."""

from dataclasses import dataclass
from typing import Literal

from ._gen.intentledger.v1 import feed_pb
from ._money import Entry, word


@dataclass(frozen=True)
class FeedEvent:
    """It may come again, even after later ones of its task."""

    kind: Literal["claim", "erased", "replaying", "replayed"]
    task: str
    id: int
    """Of two events of one claim, that with the higher id is the later."""
    at: float
    """Unix time. With `task` and `id` it names the event, even across a restore."""
    token: str
    """This and the next eight describe the claim as it was afterwards."""
    provider: str
    intent_kind: str
    state: str
    amount: int
    currency: str
    budget: str
    pending: bool
    loose_ends: list[str]
    assumed_by: str
    """Empty unless the claim is assumed."""
    entry: Entry | None
    """The money that moved, if any did."""
    actor: str
    """The name of the key that caused it, or "" if none did."""
    reason: Literal["", "new", "expired", "restored"]
    """Why a replay begins."""


@dataclass(frozen=True)
class FeedPage:
    events: list[FeedEvent]
    cursor: str
    """Save it together with what you make of the events."""
    caught_up: bool
    """Every change that was acknowledged before the call is on this page or an earlier one."""


def page_from(m: feed_pb.ReadFeedResponse) -> FeedPage:
    return FeedPage([_event(event) for event in m.events], m.cursor, m.caught_up)


def _event(m: feed_pb.FeedEvent) -> FeedEvent:
    names = "task", "id", "token", "provider", "intent_kind", "amount", "currency", "budget", "pending", "actor"
    return FeedEvent(
        kind=word(m.kind),
        at=m.at_ms / 1000,
        state=word(m.state),
        assumed_by=m.assumed_by,
        loose_ends=[word(end) for end in m.loose_ends],
        entry=_entry(m) if m.paid or m.held else None,
        reason=word(m.reason),
        **{name: getattr(m, name) for name in names},
    )


def _entry(m: feed_pb.FeedEvent) -> Entry:
    names = "id", "sale", "key", "provider", "budget", "currency", "paid", "held", "refunded"
    same = {name: getattr(m, name) for name in names}
    at, purpose, source = m.at_ms / 1000, word(m.purpose), word(m.source)
    return Entry(
        at=at, token=m.part, kind=m.intent_kind, purpose=purpose, source=source, accounts=tuple(m.accounts), **same
    )
