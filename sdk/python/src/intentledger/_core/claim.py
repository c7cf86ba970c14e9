"""Getting a grant, and never leaving one behind unused."""

import asyncio
import secrets
import time
from contextlib import suppress

from .._gen.intentledger.v1 import ledger_pb as pb
from ..errors import Conflict, LedgerError, Refused, Unresolved
from .attempt import UNANSWERED, AttemptState
from .resolve import clear
from .scope import GRACE, Scope


async def claim(a: AttemptState, scope: Scope, request: pb.ClaimRequest) -> pb.ClaimResponse:
    """Returns a grant that is taken for this flight's call, or the committed effect in exactly the slot.

    A dry request waits and is refused like any other, and its grant has no claim.
    """
    wait, disowned = a.wait(scope), -1
    # What is in the way may be this attempt's own, which no wait would clear.
    look = a.loose
    while True:
        scope.check()
        # The id outlives refusals, so that a late copy of a refused request is a mere repeat.
        # It changes only if its grant may be among those disowned.
        if disowned != len(a.disowned):
            request.claim_id, disowned = secrets.token_hex(16), len(a.disowned)
        request.wait_ms = 0 if look else wait.next_ms()
        request.worker_time_ms = max(int(time.time() * 1000), 1)
        try:
            answer = await a.do(scope, request, pb.ClaimResponse)
        except UNANSWERED:
            if request.dry is None:
                await _withdraw(a, request)
            raise
        except Refused as refusal:
            a.loose = True
            if not isinstance(refusal, Unresolved | Conflict):
                raise
            if await clear(a, wait, refusal.claims, every=False) or disowned != len(a.disowned):
                look = True
            elif not _passing(refusal):
                raise
            elif look:
                look = False
            else:
                await wait.again(refusal)
            continue
        if not answer.granted or answer.claim is None:
            return answer
        _journaled(a, request)
        if answer.claim.token not in a.disowned:
            a.taken.add(answer.claim.token)
            a.calling.add(scope)
            return answer


def _passing(refusal: Refused) -> bool:
    """Whether waiting may lift a refusal. A slot that is still being booked may come free."""
    states = {c.state for c in refusal.claims}
    # A conflict over a succession names the effect that was cancelled.
    lasting = states & {"committed", "duplicate", "compensated"}
    return isinstance(refusal, Unresolved) or (bool(states) and not lasting)


def _journaled(a: AttemptState, request: pb.ClaimRequest) -> None:
    for d in request.decisions:
        # Like the ledger, keep this attempt's first value.
        if d.key not in a.decisions or a.decisions[d.key].epoch != a.ref.epoch:
            a.decisions[d.key] = pb.Decision(key=d.key, value=d.value, epoch=a.ref.epoch)


async def _withdraw(a: AttemptState, request: pb.ClaimRequest) -> None:
    """Makes sure that a Claim whose caller stopped waiting holds no slot.

    The only way to learn its token is to repeat it. If that fails, `clear` declines the grant later.
    """
    a.loose = True
    if a.ended is not None:
        return
    request.wait_ms = 0
    with suppress(LedgerError, TimeoutError):
        async with asyncio.timeout(GRACE):
            answer = await a.do(Scope(), request, pb.ClaimResponse)
            if answer.granted and answer.claim is not None and a.disown(answer.claim.token):
                _journaled(a, request)
                await a.fail(Scope(), answer.claim.token, declined=True)
