"""What the ledger is told while a tool runs, so that recovery has it if the worker is killed.

- A tool reads its token. Until then the claim is unread, and is voided if its attempt ends. So an idempotent
  provider's check makes no call that the tool had never sent.
- A tool has set `grant.charged`.
"""

import asyncio
import queue
import threading
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

from .._gen.intentledger.v1 import ledger_pb as pb
from ..errors import Ended
from .attempt import AttemptState
from .call import Call
from .inbox import soon
from .scope import GRACE, Scope, spawn

_Marking = Callable[[], Awaitable[None]]


class Marks:
    """Made on the core's thread as a call is offered, and closed once the call has ended."""

    def __init__(self, a: AttemptState, call: Call) -> None:
        self._a, self._tokens = a, [grant._token for grant in call.grants]
        self._loop, self._core = asyncio.get_running_loop(), threading.get_ident()
        self._scopes: list[Scope] = []
        self._over: Ended | None = None
        self._sending_amount = asyncio.Lock()
        for grant in call.grants:
            grant._record_read = partial(self._wait_for, self._mark_tokens)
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
        request = pb.MarkRequest(attempt=self._a.ref, token=token, amount=amount, read=not before_call)
        marking = partial(self._mark_amount, request)
        if before_call:
            self._wait_for(marking)
            return
        ended = self._start(marking)
        if asyncio._get_running_loop() is None and not self._loop.is_closed():  # An event loop is not held up for it.
            with suppress(queue.Empty):
                ended.get(timeout=GRACE)

    def _start(self, marking: _Marking) -> queue.SimpleQueue[Exception | None]:
        """The queue gets its failure, or None. A signal handler that raises could leave a Future's lock held."""

        async def run() -> None:
            failure: Exception | None = Ended("the client is closed")
            try:
                await marking()
                failure = None
            except Exception as error:
                failure = error
            finally:
                ended.put(failure)

        ended: queue.SimpleQueue[Exception | None] = queue.SimpleQueue()
        soon(self._loop, lambda: spawn(run()))
        return ended

    def _wait_for(self, marking: _Marking) -> None:
        """On the tool's thread, which it blocks."""
        if threading.get_ident() == self._core:
            raise Ended("an on_cancel function cannot set the amount, or read the token for the first time")
        ended = self._start(marking)
        while not self._loop.is_closed():
            try:
                failure = ended.get(timeout=GRACE)
            except queue.Empty:
                continue
            if failure is not None:
                raise failure
            return
        raise Ended("the client is closed")

    async def _mark_tokens(self) -> None:
        await self._send([pb.MarkRequest(attempt=self._a.ref, token=token, read=True) for token in self._tokens])

    async def _mark_amount(self, request: pb.MarkRequest) -> None:
        async with self._sending_amount:
            request.seq = next(self._a.seq)
            await self._send([request])

    async def _send(self, requests: list[pb.MarkRequest]) -> None:
        if self._over is not None:
            raise self._over
        self._scopes.append(scope := Scope())
        await scope.each([partial(self._a.do, request=request, response=pb.MarkResponse) for request in requests])
