"""What a model knows of earlier attempts: what it remembers, and what it is briefed on."""

import secrets
from collections.abc import Iterable, Mapping
from contextlib import suppress
from typing import Any

from .._core import resolve
from .._core.attempt import AttemptState
from .._core.claim import patiently
from .._core.scope import Scope
from .._core.step import OLDEST_VIEW
from .._gen.intentledger.v1 import ledger_pb as pb
from .._model import intent_message
from ..errors import Conflict, Differs, Drift, NotPerformed, Undone, Unresolved
from . import pauses


async def brief(a: AttemptState, scope: Scope, remembered_view: str = "") -> pb.BeginResponse:
    """The answer has the briefing, and the view that a model has once it has read that.

    With `remembered_view`, the briefing also tells what has changed since.
    """
    with a.flight(scope):
        doubts = bool(a.unsettled)
        # A model cannot settle a doubt. Its first protected call would wait for the check in any case.
        with suppress(Unresolved):
            await resolve.adopt_inherited(a, scope)
        now = await a.refresh(scope) if doubts else a.begun
        told = await a.refresh(scope, remembered_view) if remembered_view else now
    # A model that does as it is told repeats nothing, and must still be able to finish.
    a.calls.briefed.update(told.briefed)
    return pb.BeginResponse(briefing=told.briefing, view=now.view, inherited=told.inherited, cancelled=told.cancelled)


def at_pause(a: AttemptState) -> dict[str, Any]:
    """What a run knows besides its calls, for `resume`."""
    known = {"shown": a.calls.shown, "briefed": a.calls.briefed, "of_others": a.calls.of_others}
    return {name: sorted(tokens) for name, tokens in known.items()} | {"dropped": sorted(a.calls.dropped, key=repr)}


async def resume(a: AttemptState, scope: Scope, known: Mapping[str, Any], turn: str = "", view: str = "") -> None:
    """Carries on a run whose calls are back in the attempt's record.

    The attempt takes on the view of the `turn` at which the run paused, or else the `view` that it had at a crash.
    """
    _recall(a, known)
    remembered = a.calls.held() - set(known.get("forgotten", ()))
    a.wishes.recall(remembered)
    await keep_owed(a, scope, remembered | set(known.get("approved", ())))
    if not turn and view in ("", OLDEST_VIEW):
        await _refuse_if_changed(a, scope)
    with a.flight(scope):
        await _renew_refusals(a, scope)
    if turn:
        await pauses.carry_on(a, scope, turn)
    if view:
        a.seen = (await a.refresh(scope, view)).view


async def answer_for_failures(a: AttemptState, scope: Scope, known: Mapping[str, Any]) -> None:
    """As `resume`, for a run that carries no turn on and remembers no effect."""
    _recall(a, known)
    with a.flight(scope):
        await _renew_refusals(a, scope)


def _recall(a: AttemptState, known: Mapping[str, Any]) -> None:
    a.calls.shown.update(known.get("shown", ()))
    a.calls.briefed.update(known.get("briefed", ()))
    a.calls.of_others.update(known.get("of_others", ()))
    a.calls.dropped.update(map(tuple, known.get("dropped", ())))


async def _refuse_if_changed(a: AttemptState, scope: Scope) -> None:
    """With no view, the ledger cannot tell what the run has missed. So all that it remembers must still stand."""
    if not (remembered := a.calls.held()):
        return
    for claim in await resolve.inherited(a, scope):
        remembered -= {claim.token, claim.follows and claim.follows.token, *(part.token for part in claim.amended)}
    for token in sorted(remembered):
        try:
            await resolve.keep(a, scope, token, None)
        except (NotPerformed, Conflict) as gone:
            undone = Undone("UNDONE: an effect changed while its run was paused. Start the run anew", gone.claims)
            undone.task, undone.step = a.ref.task, a.ref.step
            raise undone from None


async def keep_owed(a: AttemptState, scope: Scope, tokens: Iterable[str]) -> None:
    """Accounts for those of the effects that earlier attempts made. The model knows of them, and will not ask again."""
    for token in [token for token in tokens if token in a.drift.owed]:
        with suppress(NotPerformed, Conflict):  # It has been cancelled or amended since.
            await resolve.keep(a, scope, token, None)


async def _renew_refusals(a: AttemptState, scope: Scope) -> None:
    """The ledger lets an attempt that was refused over an inherited effect start nothing else.

    A resume is a new attempt, so it has itself refused in the same way, by a dry claim that differs.
    Otherwise it could pay for the hotel that it was refused.
    """
    rivals = {token for entry in a.calls.entries for token in entry.outcome.in_the_way}
    for rival in [claim for token, claim in a.drift.owed.items() if token in rivals]:
        differing = pb.ClaimRequest(
            attempt=a.ref,
            claim_id=secrets.token_hex(16),
            intent=intent_message(rival.intent),
            provider=rival.provider,
            request=secrets.token_bytes(16),
            if_differs=pb.IfDiffers.REFUSE,
            strict=True,
            dry=pb.DryRun(),
        )
        with suppress(Differs, Conflict, Drift):
            await patiently(a, scope, differing, pb.ClaimResponse)
