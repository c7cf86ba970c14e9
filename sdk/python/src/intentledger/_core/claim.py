"""Getting a grant, and never leaving one behind unused."""

import asyncio
import secrets
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress

from .._gen.intentledger.v1 import ledger_pb as pb
from ..errors import Conflict, LedgerError, NeedsUnmet, Refused, Unresolved
from .attempt import UNANSWERED, AttemptState
from .resolve import clear
from .scope import GRACE, Scope

Request = pb.ClaimRequest | pb.ClaimAllRequest
Cancelling = Callable[[], Awaitable[None]]


async def claim(
    a: AttemptState, scope: Scope, request: pb.ClaimRequest, cancelling: Cancelling | None = None
) -> pb.ClaimResponse:
    """Returns a grant that is taken for this flight's call, or the committed effect in exactly the slot.

    A dry request waits and is refused like any other, and its grant has no claim.
    A replacement gives `cancelling`, which is awaited once the ledger has begun to cancel its base.
    """
    return (await _claim(a, scope, request, cancelling))[0]


async def claim_all(a: AttemptState, scope: Scope, requests: list[pb.ClaimRequest]) -> list[pb.ClaimResponse]:
    """As `claim`, for claims that are granted together or not at all."""
    return await _claim(a, scope, pb.ClaimAllRequest(claims=requests), None)


async def _claim(
    a: AttemptState, scope: Scope, request: Request, cancelling: Cancelling | None
) -> list[pb.ClaimResponse]:
    wait, disowned, members = a.wait(scope), -1, _members(request)
    base = members[0].follows if cancelling is not None else None
    # What is in the way may be this attempt's own, which no wait would clear. And a replacement must
    # hear that its base is being cancelled, to say so if it fails.
    look = a.loose or base is not None
    while True:
        scope.check()
        for member in members:
            # The id outlives refusals, so that a late copy of a refused request is a mere repeat.
            # It changes only if its grant may be among those disowned.
            if disowned != len(a.disowned):
                member.claim_id = secrets.token_hex(16)
            member.worker_time_ms = max(int(time.time() * 1000), 1)
        disowned = len(a.disowned)
        request.wait_ms = 0 if look else wait.next_ms()
        if base is not None:
            base.seq = next(a.seq)
            a.unsure.add(base.token)
        try:
            answers = await _ask(a, scope, request)
        except UNANSWERED:
            if members[0].dry is None:
                await _withdraw(a, request)
            raise
        except Refused as refusal:
            a.loose = True
            if not isinstance(refusal, Unresolved | Conflict | NeedsUnmet):
                raise
            if cancelling is not None and _is_cancelling(base, refusal):
                await cancelling()
                look = True
            elif await clear(a, wait, refusal.claims, every=False) or disowned != len(a.disowned):
                look = True
            elif not _passing(refusal):
                raise
            elif look:
                look = False
            else:
                await wait.again(refusal)
            continue
        if not (tokens := _granted(a, request, answers)):
            return answers
        if a.disowned.isdisjoint(tokens):
            a.taken.update(tokens)
            a.calling.add(scope)
            return answers
        await _give_back(a, scope, [token for token in tokens if token not in a.disowned])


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


def _is_cancelling(base: pb.Follows | None, refusal: Refused) -> bool:
    named = base is not None and any(c.token == base.token and c.state == "cancelling" for c in refusal.claims)
    return named and isinstance(refusal, Unresolved)


def _passing(refusal: Refused) -> bool:
    """Whether waiting may lift a refusal. A slot that is still being booked may come free."""
    states = {c.state for c in refusal.claims}
    if isinstance(refusal, NeedsUnmet):
        return refusal.may_pass
    # A conflict over a succession names the effect that has gone.
    lasting = states & {"committed", "duplicate", "compensated", "amended", "void"}
    return isinstance(refusal, Unresolved) or (bool(states) and not lasting)


def _journaled(a: AttemptState, request: pb.ClaimRequest) -> None:
    for d in request.decisions:
        # Like the ledger, keep this attempt's first value.
        if d.key not in a.decisions or a.decisions[d.key].epoch != a.ref.epoch:
            a.decisions[d.key] = pb.Decision(key=d.key, value=d.value, epoch=a.ref.epoch)


async def _withdraw(a: AttemptState, request: Request) -> None:
    """Makes sure that a Claim whose caller stopped waiting holds no slot.

    The only way to learn its token is to repeat it. If that fails, `clear` declines the grant later.
    """
    a.loose = True
    if a.ended is not None:
        return
    request.wait_ms = 0
    if isinstance(request, pb.ClaimRequest) and request.follows and request.follows.how == pb.Succession.REPLACE:
        request.follows = None  # The repeat must not begin a cancellation. The id alone finds a grant.
    with suppress(LedgerError, TimeoutError):
        async with asyncio.timeout(GRACE):
            await _give_back(a, Scope(), _granted(a, request, await _ask(a, Scope(), request)))
