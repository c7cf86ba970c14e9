"""What a tool is given for its provider call."""

import os
from collections.abc import Callable
from concurrent.futures import Future

from .errors import Ended


class Grant:
    """The right to make one provider call, which must carry `token` as its key or reference.

    Read the token only when the call is about to leave. At an idempotent or fencing provider, a tool that
    raises before then is known to have made no call.
    """

    def __init__(self, token: str, fence: int, *, needs_token: bool = False) -> None:
        self._token, self._fence, self._needs_token = token, fence, needs_token
        self._pid = os.getpid()
        self._first: dict[str, str] = {}
        """Whether a read or the seal came first. `setdefault` decides that atomically, for copies too."""
        self.charged: int | None = None
        """Set this to the actual amount, if it is not the one that was claimed."""
        self._stop: Future[Exception] = Future()

    @property
    def token(self) -> str:
        """Raises Ended if the claim was given up while the token was unread."""
        self._read()
        return self._token

    @property
    def fence(self) -> int:
        """Grows with every claim of the task. Reading it counts as reading the token."""
        self._read()
        return self._fence

    @property
    def cancelled(self) -> bool:
        """The attempt is over, so a call that has not been sent should not be."""
        return self._stop.done()

    def on_cancel(self, stop: Callable[[], object]) -> None:
        """Has `stop` called, on another thread, when the call should end. It must not block.

        This is for blocking calls. A coroutine is cancelled without it.
        """
        self._stop.add_done_callback(lambda _: stop())

    def _read(self) -> None:
        if not self._needs_token:
            return
        # The parent would not see this read, and could decline a call that was made.
        if not self._first and self._pid != os.getpid():
            raise Ended("read grant.token before the fork, and give the child its value")
        if self._first.setdefault("was", "read") != "read":
            raise Ended("the claim was given up before its token was read, so no call may be made under it")

    def _seal(self) -> bool:
        """Says whether it is certain that no call was made. If so, none can be from now on."""
        return self._needs_token and self._first.setdefault("was", "sealed") == "sealed"
