"""An earlier attempt may have died in the middle of a change.

This lets its retry run the same code from the top, and keeps the retry from finishing with the change half done.
"""

from collections.abc import Sequence

from .._gen.intentledger.v1 import ledger_pb as pb
from .._model import Claim, Intent, intent_from
from .._slots import overlap, same_kind, slot_of
from . import task as tasks
from .attempt import REPLACING, AttemptState
from .effect import Effect
from .scope import Scope


async def journal_replacement(a: AttemptState, scope: Scope, base: str, effect: Effect) -> None:
    """Comes before the base is cancelled to make room."""
    assert effect.request.intent is not None
    decision = pb.Decision(key=REPLACING + base, value=effect.request.intent.to_json().encode())
    await a.do(scope, pb.DecideRequest(attempt=a.ref, decision=decision, revise=True), pb.DecideResponse)


def take_up(a: AttemptState, effect: Effect) -> None:
    """Leaves to the caller the replacements that it asks for again, since it will hear how they end."""
    a.replacements = {base: new for base, new in a.replacements.items() if not overlap(intent_from(new), effect.intent)}


async def half_done(a: AttemptState, scope: Scope, standing: Sequence[Claim]) -> list[Intent]:
    """The replacements whose old effect has gone, which were never made, and whose slot nothing else fills."""
    missing = []
    for base, new in list(a.replacements.items()):
        intent = intent_from(new)
        if any(c.token == base or overlap(c.intent, intent) for c in standing):
            continue
        if not any(c.follows and c.follows.token == base for c in (await _commits(a, scope)).values()):
            missing.append(intent)
    return missing


async def since_amended(a: AttemptState, scope: Scope, effect: Effect) -> Claim | None:
    """The effect that an earlier attempt made by this very call, and then amended.

    The ledger would compare the call with the amendment that holds the slot now, and find that it differs.
    """
    for latest in list(a.inherited.values()):
        if latest.state != "committed" or not _amends(latest) or not same_kind(latest.intent, effect.intent):
            continue
        commits = await _commits(a, scope)
        earlier = commits.get(_amends(latest))
        while earlier is not None and earlier.step == a.step.name:
            if _made_by(earlier, effect):
                return earlier
            earlier = commits.get(_amends(earlier))
    return None


def repeats_its_base(a: AttemptState, effect: Effect) -> bool:
    """Whether the base is this very change, as an earlier attempt made it.

    A retry that looks up what stands finds that change, not the effect that it first followed. To follow it
    would refund twice, or cancel a room and book it again.
    """
    asked = effect.request
    base = None if asked.follows is None else a.inherited.get(asked.follows.token)
    if base is None or base.follows is None or base.state != "committed" or base.unfounded:
        return False
    return base.amount == asked.amount and _same_call(base, effect)


async def _commits(a: AttemptState, scope: Scope) -> dict[str, Claim]:
    """Reads the task's log once. What earlier attempts did is all in it by then."""
    if a.commits is None:
        log = await scope.wait(tasks.effects(a.cluster, a.step.task, 0))
        a.commits = {c.token: c for c in log if c.state == "committed"}
    return a.commits


def _amends(claim: Claim) -> str:
    """The token of what it amends, or nothing."""
    return claim.follows.token if claim.follows is not None and claim.follows.how == "amend" else ""


def _made_by(claim: Claim, effect: Effect) -> bool:
    claimed = claim.amount if claim.claimed_amount is None else claim.claimed_amount
    same_amount = effect.request.amount == claimed
    same_base = _amends(claim) == (effect.follows(pb.Succession.AMEND) or "")
    return same_amount and same_base and _same_call(claim, effect)


def _same_call(claim: Claim, effect: Effect) -> bool:
    same_request = (claim.provider, claim.raw_request) == (effect.request.provider, effect.request.request)
    return same_request and slot_of(claim.intent) == slot_of(effect.intent)
