"""Tells the ledger of a tool that is waiting with its token unread.

If the worker is then killed, the claim is voided. Otherwise it would fall in doubt, and an idempotent
provider's check would make a call that the tool had never sent.
"""

import asyncio
import threading
from collections.abc import Iterator
from concurrent.futures import CancelledError
from contextlib import contextmanager, suppress
from functools import partial

from .._gen.intentledger.v1 import ledger_pb as pb
from ..errors import Ended, LedgerError
from .attempt import AttemptState
from .call import Call
from .scope import Scope, spawn

_PROMPTLY = 0.02
"""A tool that reads its token within this long costs no write. A kill within it is not covered."""


@contextmanager
def marked_if_unread(a: AttemptState, call: Call) -> Iterator[None]:
    """Goes around a call, on the core's thread."""
    if not call.grant._needs_token:
        yield
        return
    loop, core = asyncio.get_running_loop(), threading.get_ident()
    scopes: list[Scope] = []
    over: Ended | None = None
    timer: asyncio.TimerHandle

    async def mark(*, read: bool) -> None:
        if over is not None:
            raise over
        scopes.append(scope := Scope())
        requests = [pb.MarkRequest(attempt=a.ref, token=grant._token, read=read) for grant in call.grants]
        await scope.each([partial(a.do, request=request, response=pb.MarkResponse) for request in requests])

    async def mark_unread() -> None:
        with suppress(LedgerError):  # The claim is then as safe as an unmarked one.
            await mark(read=False)

    def mark_read() -> None:
        """On the tool's thread, which it blocks."""
        if threading.get_ident() == core:
            raise Ended("the token cannot be read for the first time in an on_cancel function")
        try:
            asyncio.run_coroutine_threadsafe(mark(read=True), loop).result()
        except (RuntimeError, CancelledError):
            raise Ended("the client is closed") from None

    def look() -> None:
        nonlocal timer
        if not call.started:
            timer = loop.call_later(_PROMPTLY, look)
        elif call.grant._withhold(mark_read):
            spawn(mark_unread())

    timer = loop.call_later(_PROMPTLY, look)
    try:
        yield
    finally:
        timer.cancel()
        over = Ended("the call has ended")
        for scope in scopes:
            scope.cancel(over)
