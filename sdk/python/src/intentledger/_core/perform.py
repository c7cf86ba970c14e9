"""A protected call from its claim to its end, alone or in a group."""

from collections.abc import Sequence
from contextlib import suppress
from typing import Any

from .._gen.intentledger.v1 import ledger_pb as pb
from .._model import Claim, Performed
from ..errors import Differs, LedgerError, Refused, describe
from . import outcomes, resume
from .attempt import AttemptState
from .call import Offer, Unsent
from .claim import claim, claim_all
from .effect import Effect, differs
from .resolve import adopt_inherited, resolve
from .scope import Scope
from .send import decline, send, send_all
from .turn import Member


async def perform(
    a: AttemptState, scope: Scope, offer: Offer, effect: Effect, member: Member | None, place: Any
) -> Performed:
    """`member` is the call's part in a model's turn, and `place` is where in a graph it is made."""
    with a.flight(scope):
        cancelled: list[Claim] = []
        try:
            await adopt_inherited(a, scope)
            performed = await _fill(a, scope, offer, effect, member, cancelled)
        except Exception as error:
            _mention(cancelled, error.error if isinstance(error, Unsent) else error)
            await _note_failure(a, scope, effect, error, place)
            raise
        await _note_success(a, scope, performed, place)
        if effect.if_differs == "swap":
            await _await_swapped(a, scope, performed.claim)
        return performed


async def _fill(
    a: AttemptState, scope: Scope, offer: Offer, effect: Effect, member: Member | None, cancelled: list[Claim]
) -> Performed:
    """Makes the effect, or returns the one that was made before."""
    resume.take_up(a, effect)
    if (earlier := await resume.since_amended(a, scope, effect)) is not None:
        if member is not None and not member.asked:
            member.effect = None  # It claims nothing, so the rest of its turn must not be judged beside it.
        return Performed(earlier, existed=True)
    if resume.repeats_its_base(a, effect):
        effect = effect.following(None)
    if member is not None and not a.observed:
        await member.turn.admit(a, scope, member, effect)
    async with a.drift.claiming(scope, effect):
        answer = await _obtain(a, scope, effect, cancelled)
    if not answer.granted:
        return _handed(answer)
    _note_grants(a, [effect], [answer])
    return Performed(await send(a, scope, offer, effect, answer))


def _note_grants(a: AttemptState, effects: Sequence[Effect], answers: Sequence[pb.ClaimResponse]) -> None:
    if a.observed:
        for effect, answer in zip(effects, answers, strict=True):
            a.observed(effect, Claim(answer.claim).token)


async def perform_all(
    a: AttemptState, scope: Scope, offer: Offer, effects: Sequence[Effect], place: Any
) -> list[Performed | Refused]:
    with a.flight(scope):
        try:
            await adopt_inherited(a, scope)
            for effect in effects:
                resume.take_up(a, effect)
            async with a.drift.claiming(scope, *effects):
                answers = await _obtain_all(a, scope, effects)
            _note_grants(a, effects, answers)
            granted = [answer for answer in answers if answer.granted]
            sent = iter(await send_all(a, scope, offer, effects[0], granted) if granted else ())
        except Exception as error:
            for effect in effects:
                await _note_failure(a, scope, effect, error, place)
            raise
        results = [next(sent) if answer.granted else _handed(answer) for answer in answers]
        for effect, result in zip(effects, results, strict=True):
            if isinstance(result, Performed):
                await _note_success(a, scope, result, place)
            else:
                await _note_failure(a, scope, effect, result, place)
        return results


def _handed(answer: pb.ClaimResponse) -> Performed:
    return Performed(Claim(answer.claim), existed=True, differs=answer.differs)


async def _note_success(a: AttemptState, scope: Scope, performed: Performed, place: Any) -> None:
    a.succeeded(performed.claim)
    a.required.performed(performed.claim, existed=performed.existed)
    await outcomes.obtained(a, scope, performed.claim, place)


async def _note_failure(a: AttemptState, scope: Scope, effect: Effect, error: Exception, place: Any) -> None:
    if isinstance(error, Differs):
        a.drift.shown.update(c.token for c in error.claims)
    await outcomes.left_undone(a, scope, effect.intent, error, place)


async def _obtain(a: AttemptState, scope: Scope, effect: Effect, cancelled: list[Claim]) -> pb.ClaimResponse:
    """Returns the effect that exists, or else a claim that is granted. Adds what it replaces to `cancelled`."""
    while True:
        answer = await _claim(a, scope, effect, cancelled)
        if answer.granted:
            return answer
        held = Claim(answer.claim)
        if answer.differs and effect.displaces(held, a.step.name):
            effect = effect.following(held.token)
        elif await _accept(a, scope, effect, answer):
            return answer


async def _claim(a: AttemptState, scope: Scope, effect: Effect, cancelled: list[Claim]) -> pb.ClaimResponse:
    if (base := effect.follows(pb.Succession.REPLACE)) is None:
        return await claim(a, scope, effect.request)

    async def await_cancellation() -> None:
        gone = await resolve(a, a.wait(scope), base, "hold")
        if gone.state == "compensated" and not gone.ended and all(c.token != base for c in cancelled):
            cancelled.append(gone)

    await resume.journal_replacement(a, scope, base, effect)
    answer = await claim(a, scope, effect.request, await_cancellation)
    if answer.granted and base in a.unsure:  # An earlier attempt cancelled it, or the answer that said so was lost.
        with suppress(LedgerError):  # The grant must be seen to its end in any case.
            await await_cancellation()
    return answer


async def _accept(a: AttemptState, scope: Scope, effect: Effect, answer: pb.ClaimResponse) -> bool:
    """Takes an effect that was handed over. False if it has gone meanwhile."""
    held = Claim(answer.claim)
    if answer.differs and effect.if_differs != "keep":
        raise differs(held)
    # Only a Resolve accounts for an effect that differs, or disarms a late copy of a cancel.
    if held.token in a.unsure or (answer.differs and held.token in a.inherited):
        held = await resolve(a, a.wait(scope), held.token, "keep")
    if held.state == "committed":
        a.drift.accounted(held.token)
    return held.state == "committed"


async def _obtain_all(a: AttemptState, scope: Scope, effects: Sequence[Effect]) -> list[pb.ClaimResponse]:
    while effects:
        answers, usable = await claim_all(a, scope, [effect.request for effect in effects]), False
        try:
            pairs = zip(effects, answers, strict=True)
            usable = all([answer.granted or await _accept(a, scope, effect, answer) for effect, answer in pairs])
        finally:
            if not usable:
                await decline(a, scope, [answer for answer in answers if answer.granted])
        if usable:
            return answers
    return []


async def _await_swapped(a: AttemptState, scope: Scope, new: Claim) -> None:
    """Raises Kept if the provider of the old effect will not undo it, so that both stand. So does a retry."""
    if new.follows is None or new.follows.how != "swap" or new.step != a.step.name or a.result is not None:
        return
    a.calling.discard(scope)
    if a.closing:
        return
    try:
        await resolve(a, a.wait(scope), new.follows.token, "hold")
    except Refused as refusal:
        refusal.standing = [new]
        raise


def _mention(cancelled: list[Claim], error: BaseException) -> None:
    if cancelled and isinstance(error, LedgerError):
        error.cancelled = [*error.cancelled, *cancelled]
    elif cancelled:
        error.add_note(f"Before this failure, {describe(cancelled[0])} was cancelled to make room.")
