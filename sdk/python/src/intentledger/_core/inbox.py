"""Hands work to an event loop from another thread."""

import asyncio
import weakref
from collections import deque
from collections.abc import Callable


class _Inbox(deque[tuple[Callable[..., object], tuple[object, ...]]]):
    woken = False

    def empty(self) -> None:
        self.woken = False
        while self:
            function, args = self.popleft()
            function(*args)


_inboxes: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, _Inbox] = weakref.WeakKeyDictionary()


def soon(loop: asyncio.AbstractEventLoop, function: Callable[..., object], *args: object) -> None:
    """As `call_soon_threadsafe`, but the calls that pile up share one wake-up. A closed loop ignores them."""
    if (inbox := _inboxes.get(loop)) is None:
        inbox = _inboxes.setdefault(loop, _Inbox())
    inbox.append((function, args))
    if not inbox.woken:
        wake(loop)


def wake(loop: asyncio.AbstractEventLoop) -> None:
    """Has the loop run what `soon` was given, even if a signal handler has interrupted a wake-up halfway."""
    inbox = _inboxes[loop]
    try:
        inbox.woken = True
        loop.call_soon_threadsafe(inbox.empty)
    except BaseException as error:  # One may be thrown into this thread, as by Ctrl-C.
        inbox.woken = False
        if not (isinstance(error, RuntimeError) and loop.is_closed()):
            raise
        inbox.clear()
