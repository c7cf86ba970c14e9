"""Dry claims, made before something is done that a refusal would leave half done."""

from collections.abc import Sequence
from contextlib import suppress
from functools import partial

from .._gen.intentledger.v1 import ledger_pb as pb
from .._model import Claim, intent_from
from .._slots import overlap
from ..errors import Invalid, LedgerError, NotFound, Refused, Unresolved
from .attempt import AttemptState
from .claim import claim
from .effect import Effect, differs
from .scope import Scope

Verdict = LedgerError | pb.ClaimResponse


async def dry_claim(
    a: AttemptState,
    scope: Scope,
    effect: Effect,
    *,
    cancelled: Sequence[str] = (),
    beside: Sequence[pb.PlannedClaim] = (),
    strict: bool = True,
    needs: Sequence[pb.Need] = (),
    with_request: bool = True,
) -> pb.ClaimResponse:
    """Answers or raises as the claim would, had `cancelled` been cancelled and `beside` been claimed."""
    real = effect.request
    request = pb.ClaimRequest(
        attempt=real.attempt,
        intent=real.intent,
        provider=real.provider,
        request=real.request if with_request else b"",
        budget=real.budget,
        amount=real.amount,
        decisions=real.decisions,
        strict=strict,
        needs=list(needs),
        follows=real.follows and pb.Follows(token=real.follows.token, how=real.follows.how, seq=next(a.seq)),
        dry=pb.DryRun(cancelled=list(cancelled), beside=list(beside)),
    )
    return await claim(a, scope, request)


async def judge_together(a: AttemptState, scope: Scope, effects: Sequence[Effect]) -> list[Verdict]:
    """The verdicts on claims that are all to be made."""
    if usual := await _judge_at_once(a, scope, effects):
        return usual
    verdicts = await _judge_each(a, scope, effects, [])
    planned = [_as_it_will_claim(a, effect, verdict) for effect, verdict in zip(effects, verdicts, strict=True)]
    replacing = [
        effect.follows(pb.Succession.REPLACE)
        for effect, verdict in zip(planned, verdicts, strict=True)
        if isinstance(verdict, pb.ClaimResponse) and (verdict.granted or verdict.differs)
    ]
    if any(replacing) or planned != list(effects):
        effects = planned
        verdicts = await _judge_each(a, scope, effects, [token for token in replacing if token])
    # Only now is the attempt held to its refusals. Sooner, one member's would have changed the next one's verdict.
    for effect, verdict in zip(effects, verdicts, strict=True):
        if a.drift.owed and isinstance(verdict, Refused) and not isinstance(verdict, Unresolved):
            with suppress(Refused, NotFound):
                await dry_claim(a, scope, effect, beside=_slots(effects))
    return verdicts


async def _judge_at_once(a: AttemptState, scope: Scope, effects: Sequence[Effect]) -> list[Verdict]:
    """Settles the usual turn, in which every call is new and would be granted, in one round trip.

    Requests are left out, since they matter only to a slot that is taken. It is empty if the calls must be
    judged one by one.
    """
    if any(effect.request.follows for effect in effects):
        return []

    async def judge(effect: Effect, own: Scope) -> Verdict:
        beside = [_with_amount(other) for other in effects if other is not effect]
        try:
            return await dry_claim(
                a, own, effect, beside=beside, strict=False, needs=_needs_outside(effects, effect), with_request=False
            )
        except (Refused, Invalid, NotFound) as refusal:
            return refusal

    verdicts = await scope.each([partial(judge, effect) for effect in effects])
    for verdict in verdicts:
        if isinstance(verdict, Unresolved):
            return [verdict] * len(effects)  # Judging again would spend the same patience on it.
    return verdicts if all(isinstance(v, pb.ClaimResponse) and v.granted for v in verdicts) else []


def _needs_outside(effects: Sequence[Effect], effect: Effect) -> list[pb.Need]:
    """What another of these calls is about to make cannot stand yet."""
    return [need for need in effect.request.needs if not any(e is not effect and meets(e, need) for e in effects)]


def _with_amount(effect: Effect) -> pb.PlannedClaim:
    request = effect.request
    return pb.PlannedClaim(intent=request.intent, budget=request.budget, amount=request.amount)


def _as_it_will_claim(a: AttemptState, effect: Effect, verdict: Verdict) -> Effect:
    if (
        isinstance(verdict, pb.ClaimResponse)
        and verdict.differs
        and effect.displaces(Claim(verdict.claim), a.step.name)
    ):
        return effect.following(Claim(verdict.claim).token)
    return effect


def meets(effect: Effect, need: pb.Need) -> bool:
    return need.intent is not None and overlap(effect.intent, intent_from(need.intent))


def _slots(effects: Sequence[Effect]) -> list[pb.PlannedClaim]:
    return [pb.PlannedClaim(intent=effect.request.intent) for effect in effects]


async def _judge_each(a: AttemptState, scope: Scope, effects: Sequence[Effect], replaced: list[str]) -> list[Verdict]:
    verdicts: list[Verdict] = []
    # Only these amounts count, so that a model is not told that a call is too dear because another is.
    granted: list[pb.PlannedClaim] = []
    for effect in effects:
        try:
            beside = granted + _slots(effects)
            needs = _needs_outside(effects, effect)
            answer = await dry_claim(a, scope, effect, cancelled=replaced, beside=beside, strict=False, needs=needs)
        except Unresolved as refusal:
            return [refusal] * len(effects)  # Each of the others would spend the same patience on it.
        except (Refused, Invalid, NotFound) as refusal:
            verdicts.append(refusal)
            continue
        refused = (
            answer.differs and effect.if_differs != "keep" and not effect.displaces(Claim(answer.claim), a.step.name)
        )
        verdicts.append(differs(Claim(answer.claim)) if refused else answer)
        if answer.granted:
            granted.append(_with_amount(effect))
    return verdicts
