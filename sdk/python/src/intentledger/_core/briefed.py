"""A model that was told that its room stands, and only pays, has kept the room. It may lack a tool to say so."""

from collections.abc import Sequence
from contextlib import suppress

from ..errors import Conflict, Drift, NotPerformed
from .asks import Ask, Cancel
from .attempt import AttemptState
from .effect import Effect
from .resolve import adopt
from .scope import Scope


async def keep_briefed(a: AttemptState, scope: Scope, refusals: Sequence[Drift], asks: Sequence[Ask]) -> bool:
    """Keeps the effects over which some calls were refused, and says whether it did.

    It keeps none unless the briefing showed them all, and the model has asked for nothing of their kinds.
    """
    failures = [entry.outcome for entry in a.calls.entries if entry.failed]
    kinds = {ask.intent.kind.casefold() for ask in asks if isinstance(ask, Effect)}
    kinds |= {failure.intent.kind.casefold() for failure in failures if failure.intent is not None}
    unwanted = {ask.token for ask in asks if isinstance(ask, Cancel)} | {failure.token for failure in failures}
    owed = {claim.token: claim.intent.kind for refusal in refusals for claim in refusal.claims}
    if not owed or not owed.keys() <= a.calls.briefed - unwanted or not kinds.isdisjoint(owed.values()):
        return False
    for token in owed:
        with suppress(NotPerformed, Conflict):
            await adopt(a, scope, token)
    return True
