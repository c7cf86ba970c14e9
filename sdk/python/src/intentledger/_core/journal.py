"""Saves how each call of a graph ended, with the place in the graph where it was made.

A resumed graph does not make its finished calls again. From the places, a later attempt can tell which ones those are.
"""

from contextlib import suppress
from typing import Any, NamedTuple

from .._values import decode, encode
from ..errors import LedgerError
from . import step as steps
from .attempt import KEY_PREFIX, AttemptState
from .record import Entry
from .scope import Scope

_CALL, _FORGOTTEN = f"{KEY_PREFIX}call/", f"{KEY_PREFIX}forgotten/"


class Saved(NamedTuple):
    place: Any
    entry: Entry


async def save(a: AttemptState, scope: Scope) -> None:
    while a.calls.unsaved:
        place, entry = a.calls.unsaved.pop(0)
        # An error here must not hide how the call ended. Without its token on record, a resume is refused as Drift.
        with suppress(LedgerError, UnicodeError):
            value = encode({"place": place, "entry": entry.stored()})
            await steps.decide(a, scope, f"{_CALL}{a.ref.epoch}/{next(a.seq)}", value, revise=False)


def earlier(a: AttemptState) -> dict[str, Saved]:
    """What earlier attempts saved and have not forgotten, by key, in the order that the calls ended."""
    forgotten = {key for name, d in a.decisions.items() if name.startswith(_FORGOTTEN) for key in decode(d.value)}
    saved = a.earlier_decisions.items()
    stored = {key: decode(d.value) for key, d in saved if key.startswith(_CALL) and key not in forgotten}
    return {
        key: Saved(value["place"], Entry.restored(value["entry"])) for key, value in stored.items() if "entry" in value
    }


async def forget(a: AttemptState, scope: Scope, keys: list[str]) -> None:
    """For calls whose task is about to run again. Its next run may end without ever learning of them."""
    await steps.decide(a, scope, f"{_FORGOTTEN}{a.ref.epoch}", encode(keys), revise=False)
