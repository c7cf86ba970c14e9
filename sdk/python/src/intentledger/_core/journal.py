"""Saves how each call of a graph ended, with the place in the graph where it was made.

A resumed graph does not make its finished calls again. From the places, a later attempt can tell which ones those are.
"""

from contextlib import suppress
from dataclasses import asdict
from typing import Any, NamedTuple

from .._gen.intentledger.v1 import ledger_pb as pb
from .._model import intent_from
from .._values import decode, encode
from ..errors import LedgerError
from . import step as steps
from .attempt import KEY_PREFIX, AttemptState
from .record import HELD, Entry
from .scope import Scope

_CALL, _FORGOTTEN, _CANCELLED = (f"{KEY_PREFIX}{name}/" for name in ("call", "forgotten", "cancelled"))


class Saved(NamedTuple):
    place: Any
    entry: Entry


async def save(a: AttemptState, scope: Scope) -> None:
    while a.calls.unsaved:
        place, entry = a.calls.unsaved.pop(0)
        # An error here must not hide how the call ended. Without its token on record, a resume is refused as Drift.
        with suppress(LedgerError, UnicodeError):
            value = encode({"place": place, "entry": entry.stored(), **_in_0_2(a, entry)})
            await steps.decide(a, scope, f"{_CALL}{a.ref.epoch}/{next(a.seq)}", value, revise=False)
            if entry.outcome.end == pb.CallEnd.UNSPECIFIED:
                await steps.decide(a, scope, f"{_CANCELLED}{entry.outcome.token}", b"", revise=False)


def _in_0_2(a: AttemptState, entry: Entry) -> dict[str, Any]:
    """While workers are upgraded, release 0.2.0 may resume the graph. It asks again for a call that is waiting."""
    is_undone = entry.failed and not entry.waiting and entry.outcome.intent is not None
    token = entry.outcome.token if entry.outcome.end in HELD else None
    return {"token": token, "undone": missed_in_0_2(a, entry.outcome) if is_undone else None}


def missed_in_0_2(a: AttemptState, failure: pb.CallOutcome) -> dict[str, Any]:
    intent = None if failure.intent is None else asdict(intent_from(failure.intent))
    blockers = list(failure.in_the_way)
    return {"intent": intent, "blockers": blockers, "rivals": [token for token in blockers if token in a.drift.owed]}


def earlier(a: AttemptState) -> dict[str, Saved]:
    """What earlier attempts saved and have not forgotten, by key, in the order that the calls ended."""
    forgotten = {key for name, d in a.decisions.items() if name.startswith(_FORGOTTEN) for key in decode(d.value)}
    stored = {key: decode(d.value) for key, d in a.decisions.items() if key.startswith(_CALL) and key not in forgotten}
    return {key: Saved(value["place"], _entry(a, value)) for key, value in stored.items()}


def _entry(a: AttemptState, stored: dict[str, Any]) -> Entry:
    if "entry" in stored:
        return Entry.restored(stored["entry"])
    # Version 0.1 of the SDK saved a token or a failed call's intent, and its graphs may still be paused.
    if f"{_CANCELLED}{stored['token']}" in a.decisions:
        return Entry(pb.CallOutcome(token=stored["token"]))
    if stored["undone"] is None:
        return Entry(pb.CallOutcome(end=pb.CallEnd.OBTAINED, token=stored["token"]))
    kind, subject, span = (stored["undone"]["intent"][name] for name in ("kind", "subject", "span"))
    intent = pb.Intent(kind=kind, subject=subject, span=span and pb.Span(from_=span[0], to=span[1]))
    return Entry(pb.CallOutcome(end=pb.CallEnd.FAILED, intent=intent, in_the_way=stored["undone"]["blockers"]))


async def forget(a: AttemptState, scope: Scope, keys: list[str]) -> None:
    """For calls whose task is about to run again. Its next run may end without ever learning of them."""
    await steps.decide(a, scope, f"{_FORGOTTEN}{a.ref.epoch}", encode(keys), revise=False)
