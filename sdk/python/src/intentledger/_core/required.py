"""What must stand before a step may finish."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from .._model import Claim, Intent
from .._slots import covered, overlap, same_kind, same_subject


@dataclass(frozen=True)
class MissedCall:
    """A protected call that ended without its effect."""

    intent: Intent | None
    """None if its arguments made no intent."""
    blockers: Sequence[str] = ()
    """The tokens that its refusal named."""
    rivals: Sequence[str] = ()
    """Those of the blockers that were an earlier attempt's choice, which the caller was invited to keep."""


class Required:
    def __init__(self, intents: Sequence[Intent], allow_undone: bool | None) -> None:
        self._intents, self._allow_undone = intents, allow_undone
        self.by_adapter = False
        self.undone: list[MissedCall] = []
        self.cause: BaseException | None = None
        """Why the latest call was left undone."""
        self._asked_for: set[str] = set()

    def __bool__(self) -> bool:
        return bool(self._intents or self.undone)

    def left_undone(self, undone: MissedCall) -> bool:
        """Says whether it counts. Plain code that catches a refusal is taken to have dealt with it."""
        counts = self.by_adapter if self._allow_undone is None else not self._allow_undone
        if counts:
            self.undone.append(undone)
        return counts

    def performed(self, claim: Claim, *, existed: bool) -> None:
        if existed:
            self._asked_for.add(claim.token)
        self.undone = [u for u in self.undone if u.intent is not None and not self._fills(claim, u)]

    def unmet(self, standing: Sequence[Claim]) -> list[Intent | None]:
        missing: list[Intent | None] = [intent for intent in self._intents if not covered(intent, standing)]
        missing += (u.intent for u in self.undone if not self._met(u, standing))
        return list(dict.fromkeys(missing))

    def _met(self, undone: MissedCall, standing: Iterable[Claim]) -> bool:
        if undone.intent is None:
            return False
        return covered(undone.intent, standing) or any(
            self._fills(c, undone) or self._serves_instead(c, undone) for c in standing
        )

    @staticmethod
    def _fills(claim: Claim, undone: MissedCall) -> bool:
        """An effect that was in the way of the call leaves the rest of its slot open, so it does not count."""
        return undone.intent is not None and overlap(undone.intent, claim.intent) and claim.token not in undone.blockers

    def _serves_instead(self, claim: Claim, undone: MissedCall) -> bool:
        """A retry chose other dates or another spelling, and then kept the first choice."""
        if undone.intent is None or claim.token not in undone.rivals or not same_kind(claim.intent, undone.intent):
            return False
        # A caller that asked for both subjects means two of them.
        return same_subject(claim.intent, undone.intent) or claim.token not in self._asked_for
