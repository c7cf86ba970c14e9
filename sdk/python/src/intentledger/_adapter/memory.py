"""What a model knows of earlier attempts: what it remembers, and what it is briefed on."""

from collections.abc import Iterable
from contextlib import suppress

from .._base import BaseAttempt
from .._briefing import briefing, shown_as_standing
from .._core import outcomes, resolve
from .._core.attempt import AttemptState
from .._core.required import MissedCall
from .._core.scope import Scope
from .._engine import Work
from ..errors import Conflict, NotPerformed, Unresolved


def briefing_job(attempt: BaseAttempt) -> Work[str]:
    return attempt._job(_brief)


async def _brief(a: AttemptState, scope: Scope) -> str:
    # A model cannot settle a doubt. Its first protected call would wait for the check in any case.
    with a.flight(scope), suppress(Unresolved):
        await resolve.adopt_inherited(a, scope)
    claims = list(a.inherited.values())
    # A model that does as it is told repeats nothing, and must still be able to finish.
    a.drift.shown.update(claim.token for claim in shown_as_standing(claims))
    return briefing(outcomes.earlier_decisions(a), claims)


def has_news(attempt: BaseAttempt) -> bool:
    """Spares a first attempt the trip to the core."""
    return bool(attempt.earlier or outcomes.earlier_decisions(attempt._state))


def count_on_job(attempt: BaseAttempt, tokens: Iterable[str]) -> Work[None]:
    """The model believes that these effects stand. If another step has cancelled one meanwhile, its need is open."""
    return attempt._job(_count_on, list(tokens))


async def _count_on(a: AttemptState, scope: Scope, tokens: list[str]) -> None:
    for token in tokens:
        given_up = outcomes.was_cancelled(a, token)  # By the model itself. Its provider may have refused.
        if given_up and token not in a.drift.owed:
            continue
        try:
            await resolve.keep(a, scope, token, None, None)
        except NotPerformed as gone:
            if not given_up and not await _was_replaced(a, scope, token):
                a.required.left_undone(MissedCall(gone.claims[0].intent))
        except Conflict:
            pass  # It was amended, and stands under another token.


async def _was_replaced(a: AttemptState, scope: Scope, token: str) -> bool:
    inherited = await resolve.inherited(a, scope)
    return any(c.follows and c.follows.token == token and c.state == "committed" for c in inherited)
