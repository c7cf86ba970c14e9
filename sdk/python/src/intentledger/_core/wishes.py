"""One effect answers one call of an attempt, or "keep" would drop a second mail without a word."""

from collections.abc import Iterable
from typing import NamedTuple

from .._gen.intentledger.v1 import ledger_pb as pb
from .._model import Claim
from ..errors import Differs, words
from .effect import Effect

_TAKEN = "Not done: this run has already asked for something else for the same need. That stands, and is below."
_CURES = (
    "If both calls mean one effect, keep it with attempt.keep, or make a model's calls through converse. "
    "Only a second effect needs its own subject"
)


class _Answered(NamedTuple):
    call: int | None
    """A hash, since a request may be large. None for a call of an earlier attempt."""
    differs: bool


class Wishes:
    """By token, the first call that each effect has answered."""

    def __init__(self) -> None:
        self._first: dict[str, _Answered] = {}

    def recall(self, tokens: Iterable[str]) -> None:
        """Takes on the effects that have answered the calls which a resumed graph will not make again."""
        for token in tokens:
            self._first.setdefault(token, _Answered(None, differs=False))

    def has_answered(self, token: str) -> bool:
        return token in self._first

    def note(self, effect: Effect, answer: pb.ClaimResponse) -> Differs | None:
        """Gives the refusal of a second, different call. A model is told what was kept, so its call is not refused."""
        r = effect.request
        if answer.claim is None or (r.by_model and answer.differs):
            return None
        call = hash((r.provider, r.tool, r.request, r.amount))
        first = self._first.setdefault(answer.claim.token, _Answered(call, answer.differs))
        if r.by_model or first.call == call or not (first.differs or answer.differs):
            return None
        held = Claim(answer.claim)
        why = f"DIFFERS: {held.token} has answered another call of this attempt, so this one was not sent. {_CURES}"
        return Differs(why, [held], words(_TAKEN, [held]))
