"""Claim, call and commit."""

import asyncio
import threading
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass

from .._gen.intentledger.v1 import ledger_pb as pb
from .._input import payload, whole
from .._model import Claim, Grant, IfDiffers, Performed
from ..errors import Declined, Differs, Ended, Invalid, LedgerError, NotPerformed
from .attempt import AttemptState
from .claim import claim
from .link import TICK
from .resolve import adopt_inherited, resolve
from .scope import Scope


@dataclass(frozen=True)
class Effect:
    request: pb.ClaimRequest
    if_differs: IfDiffers
    finish: bool


class Call:
    """An offer to the caller's thread to make the one send that a grant allows.

    Whoever takes `_once` decides: the caller, who then sends, or the core, so that nobody ever does.
    """

    def __init__(self, grant: Grant, allowed: Callable[[], bool]) -> None:
        self.grant, self._allowed = grant, allowed
        self._once = threading.Lock()
        self._loop = asyncio.get_running_loop()
        self.outcome: asyncio.Future[bytes | BaseException | None] = self._loop.create_future()
        """The receipt, the call's error, or None if nothing was sent."""

    def start(self) -> bool:
        """On the caller's thread, just before the send. After True it must call `returned` or `raised`."""
        if not self._once.acquire(blocking=False):
            return False
        allowed = self._allowed()
        if not allowed:
            self._end(None)
        return allowed

    def returned(self, receipt: object) -> None:
        if self.grant.charged is not None:
            whole("charged", self.grant.charged)
        self._end(payload("receipt", receipt))

    def raised(self, error: BaseException) -> None:
        self._end(error)

    def _end(self, outcome: bytes | BaseException | None) -> None:
        with suppress(RuntimeError):  # The client is closed, and the caller is about to hear so.
            self._loop.call_soon_threadsafe(lambda: None if self.outcome.done() else self.outcome.set_result(outcome))

    def stop(self, cause: Exception | None) -> None:
        assert cause is not None
        if self._once.acquire(blocking=False):
            self.outcome.set_result(None)
        else:
            self.grant._stop.set_result(cause)


Offer = Callable[[Call], object]


async def perform(a: AttemptState, scope: Scope, offer: Offer, effect: Effect) -> Performed:
    with a.flight(scope):
        await adopt_inherited(a, scope)
        while True:
            answer = await claim(a, scope, effect.request)
            held = Claim(answer.claim)
            if answer.granted:
                return Performed(await _call(a, scope, offer, effect, held))
            if answer.differs and effect.if_differs == "replace":
                await resolve(a, a.wait(scope), held.token, "cancel")
                continue
            if answer.differs and effect.if_differs != "keep":
                raise Differs(
                    f"DIFFERS: {held.intent.kind!r} is already committed at {held.provider!r} under token "
                    f"{held.token}, with another provider, request or amount; keep or replace it",
                    [held],
                )
            if held.token in a.unsure:  # Only a Resolve with a higher seq disarms a late copy of the cancel.
                held = await resolve(a, a.wait(scope), held.token, "keep")
            if held.state == "committed":
                return Performed(held, existed=True, differs=answer.differs)


async def _call(a: AttemptState, scope: Scope, offer: Offer, effect: Effect, granted: Claim) -> Claim:
    """Has the caller send once, and sees the claim to its end."""
    token, outcome = granted.token, None
    while outcome is None:
        if scope.cause is not None:
            if a.ended is None:  # Otherwise the ledger would ignore it.
                await a.fail(scope, token, declined=True)
            raise scope.cause
        if not a.lease.holds():  # The renewer is about to find out whether it has run out.
            await asyncio.sleep(TICK / 4)
            continue
        call = Call(Grant(token, granted.fence), lambda: scope.cause is None and a.lease.holds())
        outcome = await _offer(scope, offer, call)
    if isinstance(outcome, bytes):
        return await _commit(a, scope, effect, call.grant, outcome)

    declined = isinstance(outcome, Declined)
    try:
        await a.fail(scope, token, declined=declined)
        a.calling.discard(scope)
        if a.closing:
            scope.cancel(Ended("the attempt was released"))
        if not declined and (found := await resolve(a, a.wait(scope), token, "keep")).state == "committed":
            return found
    except LedgerError as e:
        if e is a.ended:  # It is shared with other calls.
            raise
        raise e from outcome
    raise NotPerformed(f"the effect did not happen: {type(outcome).__name__}: {outcome}") from outcome


async def _offer(scope: Scope, offer: Offer, call: Call) -> bytes | BaseException | None:
    """A call that has started is waited for even when cancelled: its receipt saves a check."""
    scope.on_cancel(lambda: call.stop(scope.cause))
    try:
        offer(call)
        return await call.outcome
    finally:
        scope.on_cancel(None)


async def _commit(a: AttemptState, scope: Scope, effect: Effect, grant: Grant, receipt: bytes) -> Claim:
    # Finishing must cut off none of the attempt's other work.
    finish = effect.finish and len(a.flights) == 1 and not a.closing
    request = pb.CommitRequest(
        attempt=a.ref,
        token=grant.token,
        receipt=receipt,
        amount=grant.charged,
        finish=finish,
        result=receipt if finish else b"",
    )
    a.finishing += finish
    try:
        answer = await a.report(scope, request, pb.CommitResponse)
    except Invalid:
        a.loose = True
        await a.fail(scope, grant.token, declined=False)
        raise
    finally:
        a.finishing -= finish
    if answer.finished:
        a.finished(receipt)
    return Claim(answer.claim)
