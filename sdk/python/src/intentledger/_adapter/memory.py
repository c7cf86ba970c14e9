"""What a model knows of earlier attempts: what it remembers, and what it is briefed on."""

import secrets
from collections.abc import Iterable
from contextlib import suppress

from .._base import BaseAttempt
from .._briefing import briefing, shown_as_standing
from .._core import outcomes, resolve
from .._core.attempt import AttemptState
from .._core.claim import claim as send_claim
from .._core.required import MissedCall
from .._core.scope import Scope
from .._engine import Work
from .._gen.intentledger.v1 import ledger_pb as pb
from .._model import Claim
from .._options import _intent_message
from ..errors import Conflict, NotPerformed, Refused, Undone, Unresolved
from . import turns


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
    """Takes up a paused conversation, whose model believes that these effects stand.

    If another step has cancelled one meanwhile, its need is open, and the calls that waited are not sent.
    """
    return attempt._job(_count_on, list(tokens))


async def _count_on(a: AttemptState, scope: Scope, tokens: list[str]) -> None:
    lost: list[Claim] = []
    for token in tokens:
        given_up = outcomes.was_cancelled(a, token)  # By the model itself. Its provider may have refused.
        if given_up and token not in a.drift.owed:
            continue
        try:
            await resolve.keep(a, scope, token, None, None)
        except NotPerformed as gone:
            if not given_up and not await _was_replaced(a, scope, token):
                a.required.left_undone(MissedCall(gone.claims[0].intent))
                lost.append(gone.claims[0])
        except Conflict:
            pass  # It was amended, and stands under another token.
    if lost:
        turns.refuse_next_turn(a, Undone("an effect of this step was cancelled while it was paused", lost))
    await _renew_refusals(a, scope)


async def _renew_refusals(a: AttemptState, scope: Scope) -> None:
    """The ledger lets an attempt that was refused over an inherited effect start nothing else.

    A resume is a new attempt, so it has itself refused in the same way, by a dry claim that differs.
    Otherwise it could pay for the hotel that it was refused.
    """
    rivals = {token for undone in a.required.undone for token in undone.rivals}
    for rival in [claim for token, claim in a.drift.owed.items() if token in rivals]:
        differing = pb.ClaimRequest(
            attempt=a.ref,
            intent=_intent_message(rival.intent),
            provider=rival.provider,
            request=secrets.token_bytes(16),
            strict=True,
            dry=pb.DryRun(),
        )
        with suppress(Refused):
            await send_claim(a, scope, differing)


async def _was_replaced(a: AttemptState, scope: Scope, token: str) -> bool:
    inherited = await resolve.inherited(a, scope)
    return any(c.follows and c.follows.token == token and c.state == "committed" for c in inherited)
