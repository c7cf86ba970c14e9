"""Notes how each protected call ended, for the finish and for a framework that may resume after it.

A resumed graph does not make its finished calls again. So where an adapter says at what place a call was
made, the outcome is journaled with that place, and a later attempt can tell which ones the graph remembers.
"""

from contextlib import suppress
from dataclasses import asdict, dataclass
from typing import Any

from .._gen.intentledger.v1 import ledger_pb as pb
from .._model import Claim, Intent, Span
from .._values import decode, encode
from ..errors import LedgerError, Refused
from .attempt import AttemptState
from .call import Unsent
from .required import MissedCall
from .scope import Scope

KEY_PREFIX = "intentledger/"
"""Of the decisions that are the SDK's own."""
_CALL, _FORGOTTEN, _CANCELLED = (f"{KEY_PREFIX}{name}/" for name in ("call", "forgotten", "cancelled"))


@dataclass(frozen=True)
class Outcome:
    place: Any
    token: str | None = None
    undone: MissedCall | None = None


def is_own(key: str) -> bool:
    return key.startswith(KEY_PREFIX)


def earlier_decisions(a: AttemptState) -> dict[str, bytes]:
    """What the application decided in earlier attempts."""
    return {key: d.value for key, d in a.earlier_decisions.items() if not is_own(key)}


async def obtained(a: AttemptState, scope: Scope, claim: Claim, place: Any) -> None:
    await _journal(a, scope, Outcome(place, token=claim.token))


async def cancelling(a: AttemptState, scope: Scope, token: str, place: Any) -> None:
    """Notes that the graph itself gives an effect up, so that a resume does not miss it."""
    if place is not None:
        decision = pb.Decision(key=f"{_CANCELLED}{token}")
        await a.do(scope, pb.DecideRequest(attempt=a.ref, decision=decision), pb.DecideResponse)


def was_cancelled(a: AttemptState, token: str) -> bool:
    return f"{_CANCELLED}{token}" in a.decisions


async def left_undone(a: AttemptState, scope: Scope, intent: Intent | None, error: Exception, place: Any) -> None:
    blockers = [c.token for c in error.claims if c.state == "committed"] if isinstance(error, Refused) else []
    undone = MissedCall(intent, blockers, [token for token in blockers if token in a.drift.owed])
    if not a.required.left_undone(undone):
        return
    a.required.cause = error.error if isinstance(error, Unsent) else error
    if intent is not None:
        await _journal(a, scope, Outcome(place, undone=undone))


async def _journal(a: AttemptState, scope: Scope, outcome: Outcome) -> None:
    if outcome.place is None or a.ended is not None:
        return
    # A failure must not hide how the call ended. Without its token on record, a resume is refused as Drift.
    with suppress(LedgerError, UnicodeError):
        decision = pb.Decision(key=f"{_CALL}{a.ref.epoch}/{next(a.seq)}", value=encode(asdict(outcome)))
        await a.do(scope, pb.DecideRequest(attempt=a.ref, decision=decision), pb.DecideResponse)


def journaled(a: AttemptState) -> dict[str, Outcome]:
    """The outcomes that earlier attempts journaled and have not forgotten, by their keys."""
    forgotten = {key for name, d in a.decisions.items() if name.startswith(_FORGOTTEN) for key in decode(d.value)}
    wanted = (d for key, d in a.decisions.items() if key.startswith(_CALL) and key not in forgotten)
    return {d.key: _outcome(decode(d.value)) for d in wanted}


def _outcome(stored: dict[str, Any]) -> Outcome:
    if (undone := stored["undone"]) is None:
        return Outcome(stored["place"], stored["token"])
    return Outcome(stored["place"], undone=missed_call(undone))


def missed_call(stored: dict[str, Any]) -> MissedCall:
    """The inverse of `asdict`."""
    if stored["intent"] is None:
        return MissedCall(None)
    kind, subject, span = (stored["intent"][name] for name in ("kind", "subject", "span"))
    return MissedCall(Intent(kind, subject, span and Span(*span)), stored["blockers"], stored["rivals"])


async def forget(a: AttemptState, scope: Scope, keys: list[str]) -> None:
    """For calls whose task is about to run again. Its next run may end without ever learning of them."""
    with a.flight(scope):
        decision = pb.Decision(key=f"{_FORGOTTEN}{a.ref.epoch}", value=encode(keys))
        await a.do(scope, pb.DecideRequest(attempt=a.ref, decision=decision), pb.DecideResponse)
