"""What the ledger is told while a tool runs, so that recovery has it if the worker is killed.

- A tool reads its token. Until then the claim is unread, and is voided if its attempt ends. So an idempotent
  provider's check makes no call that the tool had never sent.
- At a provider with no search to go by, a tool is about to start. Until then the claim is unread too, so it is never
  assumed, and waits for no person.
- At a lookup provider, a tool starts, and reads its token. Between the two it may call without the token, so a search
  that misses frees nothing.
- A tool has set `grant.charged`.
"""

import asyncio
from contextlib import suppress
from functools import partial

from .._gen.intentledger.v1 import ledger_pb as pb
from .._grant import Grant, NoMarks
from ..errors import Ended, OverBudget, Stale
from .attempt import AttemptState
from .call import Call
from .scope import GRACE, Scope, spawn
from .write import Write

_OVER = "the call has ended"
_ROUNDS_TO_SOCKET = 4
"""Of the core's loop, from a new task to the write of its request. Too few would cost a person's look, and no money."""


class Marks(NoMarks):
    """Made on the core's thread as a call is offered, and closed once the call has ended.

    It keeps no grant. That would be a cycle, and leave the whole attempt for the garbage collector to find.
    """

    def __init__(self, a: AttemptState, call: Call, *, starts_unread: bool, searched: bool, bounded: bool) -> None:
        self._a, self._tokens = a, [grant._token for grant in call.grants]
        self._loop = asyncio.get_running_loop()
        self._scopes: list[Scope] = []
        self._over = False
        self._sending_amount: asyncio.Lock | None = None
        self._met_outage = False
        self._starts_unread, self._searched, self._bounded = starts_unread, searched, bounded
        for grant in call.grants:
            grant._marks = self

    async def start(self, scope: Scope) -> None:
        ref, searched = self._a.ref, self._searched
        requests = [pb.MarkRequest(attempt=ref, token=t, started=searched, read=not searched) for t in self._tokens]
        await scope.each([partial(self._a.do, request=request, response=pb.MarkResponse) for request in requests])

    async def vouch(self) -> None:
        """Says that no call goes without the token. That counts even after a fence, so it outlasts the attempt."""
        requests = [pb.MarkRequest(attempt=self._a.ref, token=token, read=True) for token in self._tokens]
        await asyncio.gather(*(self._a.cluster.do(r, pb.MarkResponse) for r in requests), return_exceptions=True)

    async def close(self) -> None:
        """Gives the amounts that are on their way a moment to land, since a Fail carries none.

        If an outage has cut the tool's own wait short, this waits in its place.
        """
        if self._sending_amount is not None and self._sending_amount.locked():
            with suppress(TimeoutError):
                await asyncio.wait_for(self._sending_amount.acquire(), None if self._met_outage else GRACE)
                self._sending_amount.release()
        self._over = True
        for scope in self._scopes:
            scope.cancel(Ended(_OVER))

    def is_outage(self, waited: float) -> bool:
        is_outage = not self._a.observed and self._a.cluster.is_outage(waited)
        self._met_outage |= is_outage
        return is_outage

    def record_read(self) -> Write | None:
        """On the tool's thread. A vouch is waited for only until it has left: an answer would not land it sooner."""
        if self._starts_unread:
            return Write(self._loop, self._mark_tokens, needed=True)
        if not self._searched:
            return None
        return Write(self._loop, self._post_vouch, needed=False)

    async def _post_vouch(self) -> None:
        spawn(self.vouch())
        for _ in range(_ROUNDS_TO_SOCKET):
            await asyncio.sleep(0)

    def record_amount(self, grant: Grant, amount: int, before_call: bool) -> Write:
        """On the tool's thread. After the call no failure may cost the tool its receipt, and the Commit repeats it."""
        is_read = grant._token in grant._exposed
        request = pb.MarkRequest(attempt=self._a.ref, token=grant._token, amount=amount, read=is_read)
        awaits_its_turn = bool(grant._exposed) and not is_read  # A later item of a batch. Its own read judges it.
        return Write(
            self._loop, partial(self._mark_amount, request, before_call or awaits_its_turn), needed=before_call
        )

    async def _mark_tokens(self) -> None:
        await self._send([pb.MarkRequest(attempt=self._a.ref, token=token, read=True) for token in self._tokens])
        if self._bounded:  # The answer may have been slow, and a retry told meanwhile that the call is absent.
            await self._a.confirm_lease(self._scopes[-1])

    async def _mark_amount(self, request: pb.MarkRequest, before_call: bool) -> None:
        self._sending_amount = self._sending_amount or asyncio.Lock()
        async with self._sending_amount:
            request.seq = next(self._a.seq)
            try:
                await self._send([request])
            except (OverBudget, Stale):
                if not before_call:  # The call may have gone without its token, so its amount must be on record.
                    request.read, request.seq = True, next(self._a.seq)
                    await self._send([request])
                raise

    async def _send(self, requests: list[pb.MarkRequest]) -> None:
        if self._over:
            raise Ended(_OVER)
        self._scopes.append(scope := Scope())
        await scope.each([partial(self._a.do, request=request, response=pb.MarkResponse) for request in requests])
