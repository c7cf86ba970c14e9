"""The hand-over of a grant to the caller's thread, and of the call's outcome back to the core."""

import asyncio
import inspect
import threading
from collections.abc import Callable
from types import AsyncGeneratorType, GeneratorType
from typing import Any, NamedTuple

from .._grant import Grant
from .._input import payload
from .._signals import is_signal
from .._values import Pending
from ..errors import Ended, Fenced, Invalid
from .inbox import soon
from .leases import Lease
from .scope import Scope
from .unsent import shows_no_send

NO_GENERATOR = "a protected tool cannot be a generator: its body has not run when it returns"


class Abandoned(Ended):
    """The caller has left the SDK, so any call that it began has ended."""


class Unsent(Exception):
    """Carries a tool's own exception back to its caller, when no call was made."""

    def __init__(self, error: BaseException) -> None:
        super().__init__(repr(error))
        self.error = error


class Receipt(NamedTuple):
    """What a call said of an effect that it made."""

    data: bytes
    amount: int | None
    pending: bool
    unstored: object = None
    """In observe-only mode: what the call returned, if that cannot be stored. Its caller gets it all the same."""


Outcome = Receipt | BaseException


def _receipt(grant: Grant, returned: object, observed: bool) -> Receipt:
    value = returned.receipt if isinstance(returned, Pending) else returned
    if isinstance(value, AsyncGeneratorType) or (isinstance(value, GeneratorType) and value.__name__ != "<genexpr>"):
        raise Invalid(NO_GENERATOR)
    if inspect.isawaitable(value):
        raise Invalid("a protected tool returned what it had to await. If a decorator wraps it, make that async too")
    grant._has_answered = True
    try:
        data = payload("receipt", value)
    except Exception:
        if observed:
            return Receipt(b"", grant.charged, isinstance(returned, Pending), value)
        if grant._exposed or not grant._needs_token:
            raise
        data = b""  # A failure would void the claim, and no check could find a call that went without its token.
    return Receipt(data, grant.charged, isinstance(returned, Pending))


def _item_outcome(grant: Grant, answer: object, observed: bool) -> Outcome:
    """A receipt that cannot be stored leaves only its own item to a check. Another item may have been declined."""
    try:
        return answer if isinstance(answer, BaseException) else _receipt(grant, answer, observed)
    except Exception as error:
        return error


class Call:
    """An offer to the caller's thread to make the one send that a grant, or a group of them, allows.

    Whoever takes `_once` decides: the caller, who then sends, or the core, so that nobody ever does.
    """

    def __init__(self, grants: list[Grant], scope: Scope, lease: Lease, *, batch: bool, observed: bool) -> None:
        self.grants, self._scope, self._lease, self._batch, self._observed = grants, scope, lease, batch, observed
        self.grant = grants[0]
        """It stands for all: they are read, sealed and stopped together."""
        self.argument: Any = list(grants) if batch else self.grant
        self.threw = False
        """The call as a whole raised, and did not answer for each grant."""
        self.unsent = False
        """The call raised, and it is certain that it had sent nothing."""
        self._once = threading.Lock()
        self._loop = asyncio.get_running_loop()
        self.outcomes: asyncio.Future[list[Outcome] | None] = self._loop.create_future()
        """One for each grant, or None if the call was not made."""
        self.signal: BaseException | None = None
        """A framework's pause, retry or cancellation, which the caller gets whatever becomes of the claim."""

    def start(self) -> bool:
        """On the caller's thread, just before the send. After True it must call `returned` or `raised`."""
        if not self._once.acquire(blocking=False):
            return False
        allowed = self._scope.cause is None and self._lease.holds()
        if not allowed:
            self._report(None)
        return allowed

    def __enter__(self) -> None:
        pass

    def __exit__(self, _kind: object, error: BaseException | None, _trace: object) -> bool:
        """Any failure is the core's to judge. One that ends the caller, like a cancellation, also goes on."""
        if error is not None:
            self.raised(error)
        return isinstance(error, Exception)

    def returned(self, answer: object) -> None:
        if self.grant._given_up:  # The tool has caught that, and its apology is no receipt.
            raise self.grant._given_up[0]
        if not self._batch:
            self._report([_receipt(self.grant, answer, self._observed)])
            return
        if not isinstance(answer, list | tuple) or len(answer) != len(self.grants):
            raise Invalid(f"a batch call must return a list with one answer for each of its {len(self.grants)} grants")
        parts = zip(self.grants, answer, strict=True)
        self._report([_item_outcome(grant, part, self._observed) for grant, part in parts])

    def raised(self, error: BaseException) -> None:
        self.unsent = self.grant._seal()  # Here, before a thread that the tool left behind can read the token.
        self.threw = True
        if is_signal(error):
            self.signal = error
        self._report([error] * len(self.grants))

    def shows_no_send(self, grant: Grant, error: BaseException) -> bool:
        """Whether an error must not be taken for a call that left. A bad receipt shows that one did."""
        return not grant._has_answered and error is not self._scope.cause and shows_no_send(error)

    def stop(self) -> None:
        """For when its scope is cancelled."""
        cause = self._scope.cause
        assert cause is not None
        if self._once.acquire(blocking=False):
            self._end(None)
            return
        # Were the claim left open while the tool waits, it would fall in doubt, and a check would make the call.
        # But if the ledger accepted a read before its fence, a check will do that anyway. So its answer decides.
        if not (isinstance(cause, Fenced) and self.grant._is_being_read()) and self.grant._seal():
            self._end(None)
        elif isinstance(cause, Abandoned):
            # An exception that was thrown into the caller's thread can cut off its report.
            self._end([cause] * len(self.grants))
        self.grant._stop.set(cause)

    def _report(self, outcomes: list[Outcome] | None) -> None:
        soon(self._loop, self._end, outcomes)

    def _end(self, outcomes: list[Outcome] | None) -> None:
        if not self.outcomes.done():
            self.outcomes.set_result(outcomes)


Offer = Callable[[Call], object]
