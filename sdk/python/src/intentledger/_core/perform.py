"""Claim, call and commit."""

import asyncio
from collections.abc import Callable
from typing import Any

from .._gen.intentledger.v1 import ledger_pb as pb
from .._grant import Grant
from .._model import Claim, Performed
from .._signals import is_signal
from ..errors import (
    Declined,
    Differs,
    Ended,
    Fenced,
    Invalid,
    LedgerError,
    NotPerformed,
    TaskClosed,
    Unresolved,
    describe,
)
from . import outcomes
from .attempt import AttemptState
from .call import Call, Unsent
from .claim import claim
from .effect import Effect, differs
from .forecast import dry_claim
from .link import TICK
from .marks import marked_if_unread
from .resolve import adopt_inherited, resolve
from .scope import Scope
from .turn import Member

Offer = Callable[[Call], object]


async def perform(
    a: AttemptState, scope: Scope, offer: Offer, effect: Effect, member: Member | None, place: Any
) -> Performed:
    """`member` is the call's part in a model's turn, and `place` is where in a graph it is made."""
    with a.flight(scope):
        cancelled: list[Claim] = []
        try:
            await adopt_inherited(a, scope)
            if member is not None:
                await member.turn.admit(a, scope, member, effect)
            async with a.drift.claiming(scope, effect.intent):
                answer = await _obtain(a, scope, effect, cancelled)
            if answer.granted:
                performed = Performed(await _call(a, scope, offer, effect, answer))
            else:
                performed = Performed(Claim(answer.claim), existed=True, differs=answer.differs)
        except Exception as error:
            _mention(cancelled, error.error if isinstance(error, Unsent) else error)
            if isinstance(error, Differs):
                a.drift.shown.update(c.token for c in error.claims)
            await outcomes.left_undone(a, scope, effect.intent, error, place)
            raise
        a.needs.performed(performed.claim, existed=performed.existed)
        await outcomes.obtained(a, scope, performed.claim, place)
        return performed


async def _obtain(a: AttemptState, scope: Scope, effect: Effect, cancelled: list[Claim]) -> pb.ClaimResponse:
    """Returns the effect that exists, or else a claim that is granted. Adds what it replaces to `cancelled`."""
    while True:
        answer = await claim(a, scope, effect.request)
        held = Claim(answer.claim)
        if answer.granted:
            return answer
        if answer.differs and effect.if_differs == "replace":
            await dry_claim(a, scope, effect, cancelled=[held.token])
            cancelled.append(await resolve(a, a.wait(scope), held.token, "cancel"))
            continue
        if answer.differs and effect.if_differs != "keep":
            raise differs(held)
        # Only a Resolve accounts for an effect that differs, or disarms a late copy of a cancel.
        if held.token in a.unsure or (answer.differs and held.token in a.inherited):
            held = await resolve(a, a.wait(scope), held.token, "keep")
        if held.state == "committed":
            a.drift.accounted(held.token)
            return answer


def _mention(cancelled: list[Claim], error: BaseException) -> None:
    if cancelled and isinstance(error, LedgerError):
        error.cancelled = [*error.cancelled, *cancelled]
    elif cancelled:
        error.add_note(f"Before this failure, {describe(cancelled[0])} was cancelled to make room.")


async def _call(a: AttemptState, scope: Scope, offer: Offer, effect: Effect, answer: pb.ClaimResponse) -> Claim:
    """Has the caller send once, and sees the claim to its end."""
    granted, outcome = Claim(answer.claim), None
    token, needs_token = granted.token, answer.needs_token or effect.needs_token
    while outcome is None:
        if scope.cause is not None:
            if not isinstance(a.ended, Fenced | TaskClosed):  # Then the ledger would ignore it.
                await a.fail(scope, token, declined=True)
            raise scope.cause
        if not a.lease.holds():  # The renewer is about to find out whether it has run out.
            await asyncio.sleep(TICK / 4)
            continue
        grant = Grant(token, granted.fence, needs_token=needs_token)
        call = Call(grant, lambda: scope.cause is None and a.lease.holds())
        with marked_if_unread(a, call):
            outcome = await _offer(scope, offer, call)
    if isinstance(outcome, bytes):
        committed = await _commit(a, scope, effect, token, grant.charged, outcome)
        grant._open()
        return committed
    try:
        found = await _fail(a, scope, token, outcome, unsent=grant._seal())
    except LedgerError as e:
        if e is a.ended:  # It is shared with other calls.
            raise
        raise e from outcome
    if found is None:
        raise NotPerformed(f"the effect did not happen: {type(outcome).__name__}: {outcome}") from outcome
    return found


async def _fail(a: AttemptState, scope: Scope, token: str, error: BaseException, *, unsent: bool) -> Claim | None:
    """Reports a call that raised. Returns its effect, if a check shows that it happened after all."""
    await a.fail(scope, token, declined=unsent or isinstance(error, Declined))
    a.calling.discard(scope)
    if isinstance(error, Declined):
        return None
    if unsent:
        raise Unsent(error)
    if is_signal(error):
        raise Unresolved(f"claim {token} is in doubt, since its call was interrupted")
    if a.closing:
        scope.cancel(Ended("the attempt was released"))
    found = await resolve(a, a.wait(scope), token, "keep")
    return found if found.state == "committed" else None


async def _offer(scope: Scope, offer: Offer, call: Call) -> bytes | BaseException | None:
    """A call that has started is waited for even when cancelled: its receipt saves a check."""
    scope.on_cancel(lambda: call.stop(scope.cause))
    try:
        offer(call)
        return await call.outcome
    finally:
        scope.on_cancel(None)


async def _commit(
    a: AttemptState, scope: Scope, effect: Effect, token: str, amount: int | None, receipt: bytes
) -> Claim:
    # Finishing must cut off none of the attempt's other work, and skip no test of its needs.
    finish = effect.finish and len(a.flights) == 1 and not a.closing and not a.needs
    request = pb.CommitRequest(
        attempt=a.ref,
        token=token,
        receipt=receipt,
        amount=amount,
        finish=finish,
        result=receipt if finish else b"",
    )
    a.finishing += finish
    try:
        answer = await a.report(scope, request, pb.CommitResponse)
    except Invalid:
        a.loose = True
        await a.fail(scope, token, declined=False)
        raise
    finally:
        a.finishing -= finish
    if answer.finished:
        a.finished(receipt)
    return Claim(answer.claim)
