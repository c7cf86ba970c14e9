"""What the ledger is told while a tool runs, so that recovery has it if the worker is killed.

- A tool reads its token. Until then the claim is unread, and is voided if its attempt ends. So an idempotent
  provider's check makes no call that the tool had never sent.
- A tool has set `grant.charged`.
"""

import asyncio
import threading
from collections.abc import Coroutine
from concurrent.futures import CancelledError, Future
from contextlib import suppress
from functools import partial
from typing import Any

from .._gen.intentledger.v1 import ledger_pb as pb
from ..errors import Ended, LedgerError
from .attempt import AttemptState
from .call import Call
from .scope import GRACE, Scope, spawn


class Marks:
    """Made on the core's thread as a call is offered, and closed once the call has ended."""

    def __init__(self, a: AttemptState, call: Call, *, unread: bool) -> None:
        self._a, self._tokens = a, [grant._token for grant in call.grants]
        self._loop, self._core = asyncio.get_running_loop(), threading.get_ident()
        self._scopes: list[Scope] = []
        self._over: Ended | None = None
        self._sending_amount = asyncio.Lock()
        if call.grant._needs_token and not unread:  # The cluster is of an older release.
            spawn(self._best_effort(self._mark_tokens(read=False)))
        for grant in call.grants:
            grant._record_read = lambda: self._wait_for(self._mark_tokens(read=True))
            grant._record_amount = partial(self._record_amount, grant._token)

    async def close(self) -> None:
        """Gives the amounts that are on their way a moment to land, since a Fail carries none."""
        if self._sending_amount.locked():
            with suppress(TimeoutError):
                await asyncio.wait_for(self._sending_amount.acquire(), GRACE)
                self._sending_amount.release()
        self._over = Ended("the call has ended")
        for scope in self._scopes:
            scope.cancel(self._over)

    def _record_amount(self, token: str, amount: int, before_call: bool) -> None:
        """On the tool's thread. After the call no failure may cost the tool its receipt, and the Commit repeats it."""
        marking = self._mark_amount(
            pb.MarkRequest(attempt=self._a.ref, token=token, amount=amount, read=not before_call)
        )
        if before_call:
            self._wait_for(marking)
            return
        with suppress(Ended, TimeoutError, CancelledError):
            sent = self._start(self._best_effort(marking))
            if asyncio._get_running_loop() is None:  # An event loop is not held up for it.
                sent.result(GRACE)

    def _start(self, marking: Coroutine[Any, Any, None]) -> Future[None]:
        try:
            return asyncio.run_coroutine_threadsafe(marking, self._loop)
        except RuntimeError:
            raise Ended("the client is closed") from None

    def _wait_for(self, marking: Coroutine[Any, Any, None]) -> None:
        """On the tool's thread, which it blocks."""
        if threading.get_ident() == self._core:
            marking.close()
            raise Ended("an on_cancel function cannot set the amount, or read the token for the first time")
        try:
            self._start(marking).result()
        except CancelledError:
            raise Ended("the client is closed") from None

    async def _best_effort(self, marking: Coroutine[Any, Any, None]) -> None:
        with suppress(LedgerError):
            await marking

    async def _mark_tokens(self, *, read: bool) -> None:
        await self._send([pb.MarkRequest(attempt=self._a.ref, token=token, read=read) for token in self._tokens])

    async def _mark_amount(self, request: pb.MarkRequest) -> None:
        async with self._sending_amount:
            request.seq = next(self._a.seq)
            await self._send([request])

    async def _send(self, requests: list[pb.MarkRequest]) -> None:
        if self._over is not None:
            raise self._over
        self._scopes.append(scope := Scope())
        await scope.each([partial(self._a.do, request=request, response=pb.MarkResponse) for request in requests])
