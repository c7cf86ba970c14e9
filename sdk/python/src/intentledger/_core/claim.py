"""Getting a grant, and never leaving one behind unused."""

import asyncio
import time

from .._gen.intentledger.v1 import ledger_pb as pb
from ..errors import Conflict, Invalid, LedgerError, NeedsUnmet, Refused, Stale, Unavailable, Unresolved
from .attempt import UNANSWERED, AttemptState
from .cluster import R
from .ids import new_id
from .resolve import clear
from .scope import GRACE, Scope, spawn

Request = pb.ClaimRequest | pb.ClaimAllRequest

_ORDER_LEVEL = 7
"""The first at which every node heeds a claim's `after`."""


class _Asker:
    """Repeats a request that the ledger refuses for now, and clears what the attempt itself has left in its way."""

    def __init__(self, a: AttemptState, scope: Scope) -> None:
        self._a, self._wait = a, a.wait(scope)
        self._look_first = a.loose
        """The next request must not wait, since no wait would clear a claim of this attempt's own."""

    def next_ms(self) -> int:
        self._wait.scope.check()
        return 0 if self._look_first else self._wait.next_ms()

    async def refused(self, refusal: Refused, *, grant_lost: bool = False) -> None:
        """Returns when it is time to ask again, or raises the refusal."""
        self._a.loose = True
        passing = isinstance(refusal, Unresolved) or (refusal.may_pass and not isinstance(refusal, Stale))
        if not passing and not isinstance(refusal, Conflict | NeedsUnmet):
            raise refusal
        if await clear(self._a, self._wait, refusal.claims, every=False) or grant_lost:
            self._look_first = True
        elif not passing:
            raise refusal
        elif self._look_first:
            self._look_first = False
        else:
            await self._wait.again(refusal)


async def patiently(a: AttemptState, scope: Scope, request: pb.ClaimRequest | pb.OpenTurnRequest, answer: type[R]) -> R:
    """Sends a dry request, which waits and is refused as a claim is."""
    asker = _Asker(a, scope)
    while True:
        request.wait_ms = asker.next_ms()
        try:
            return await a.do(scope, request, answer)
        except Refused as refusal:
            await asker.refused(refusal)


def take_early_grant(a: AttemptState, scope: Scope, request: pb.ClaimRequest) -> pb.ClaimResponse | None:
    """Takes the grant that came with the Begin, if it is this request's."""
    if (early := a.early_grant) is None or request is not a.step.first_claim:
        return None
    a.early_grant = None
    a.taken.update(_granted(a, request, [early]))
    a.calling.add(scope)
    return early


async def claim(a: AttemptState, scope: Scope, request: Request) -> list[pb.ClaimResponse]:
    """For each claim, returns a grant that is taken for this flight's call, or the effect that it is handed."""
    asker, disowned, members = _Asker(a, scope), -1, _members(request)
    if a.begun.level < _ORDER_LEVEL and not a.observed and any(member.after for member in members):
        raise Invalid(f"after needs cluster level {_ORDER_LEVEL}, so upgrade every node first")
    # The ledger may have taken an equal amendment that went unanswered for the repeat of an earlier attempt's.
    # Under a new id it would grant this one as a second.
    amendment = _amendment(members[0])
    if unheard := a.unheard.pop(amendment, None):
        members[0].claim_id, disowned = unheard, len(a.disowned)
    while True:
        for member in members:
            # The id outlives refusals, so that a late copy of a refused request is a mere repeat.
            # It changes only if its grant may be among those disowned.
            if disowned != len(a.disowned):
                member.claim_id = new_id()
            member.worker_time_ms, member.seq = max(int(time.time() * 1000), 1), next(a.seq)
            if member.follows is not None:
                member.follows.seq = member.seq
        disowned = len(a.disowned)
        request.wait_ms = asker.next_ms()
        try:
            answers = await _ask(a, scope, request)
        except UNANSWERED:
            if amendment is not None:
                a.unheard[amendment] = members[0].claim_id
            await _withdraw(a, request)
            raise
        except Refused as refusal:
            if members[0].claim_id == unheard and any(c.state == "void" for c in refusal.claims):
                disowned = -1  # That id's grant was given back.
            else:
                await asker.refused(refusal, grant_lost=disowned != len(a.disowned))
            continue
        if not (tokens := _granted(a, request, answers)):
            return answers
        if a.disowned.isdisjoint(tokens):
            a.taken.update(tokens)
            a.calling.add(scope)
            return answers
        await _give_back(a, scope, [token for token in tokens if token not in a.disowned])
        disowned = -1


def _amendment(r: pb.ClaimRequest) -> object:
    """Is the same for equal amendments, and None for any other claim."""
    if r.follows is None or r.follows.how != pb.Succession.AMEND:
        return None
    return r.follows.token, r.provider, r.request, r.amount


def _members(request: Request) -> list[pb.ClaimRequest]:
    return list(request.claims) if isinstance(request, pb.ClaimAllRequest) else [request]


async def _ask(a: AttemptState, scope: Scope, request: Request) -> list[pb.ClaimResponse]:
    if isinstance(request, pb.ClaimAllRequest):
        return list((await a.do(scope, request, pb.ClaimAllResponse)).claims)
    return [await a.do(scope, request, pb.ClaimResponse)]


def _granted(a: AttemptState, request: Request, answers: list[pb.ClaimResponse]) -> list[str]:
    """Returns the tokens of the grants, and notes the decisions that were journaled with them."""
    tokens = []
    for member, answer in zip(_members(request), answers, strict=True):
        if answer.granted and answer.claim is not None:
            _journaled(a, member)
            tokens.append(answer.claim.token)
    return tokens


async def _give_back(a: AttemptState, scope: Scope, tokens: list[str]) -> None:
    for token in tokens:
        if a.disown(token):
            await a.fail(scope, token, declined=True)


def _journaled(a: AttemptState, request: pb.ClaimRequest) -> None:
    for d in request.decisions:
        # Like the ledger, keep this attempt's first value.
        if d.key not in a.decisions or a.decisions[d.key].epoch != a.ref.epoch:
            a.decisions[d.key] = pb.Decision(key=d.key, value=d.value, epoch=a.ref.epoch)


async def _withdraw(a: AttemptState, request: Request) -> None:
    """Makes sure that a Claim whose caller stopped waiting holds no slot.

    The only way to learn its token is to repeat it. The caller waits for that only briefly, but it goes on for as
    long as the attempt does: other steps may want the slot meanwhile.
    """
    a.loose = True
    if a.ended is not None:
        return
    request.wait_ms = 0
    if isinstance(request, pb.ClaimRequest):  # The repeat must not begin a cancellation. The id alone finds a grant.
        request.if_differs = pb.IfDiffers.REFUSE
        if request.follows is not None and request.follows.how == pb.Succession.REPLACE:
            request.follows = None
    await asyncio.wait([spawn(_decline_grants_of(a, request))], timeout=GRACE)


async def _decline_grants_of(a: AttemptState, request: Request) -> None:
    while a.ended is None:
        try:
            for token in filter(a.disown, _granted(a, request, await _ask(a, Scope(), request))):
                await a.do(Scope(), pb.FailRequest(attempt=a.ref, token=token, declined=True), pb.FailResponse)
        except Unavailable:
            continue
        except LedgerError:
            pass
        return
