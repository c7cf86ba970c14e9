"""What a tool is given for its provider call."""

import asyncio
import os
import warnings
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any, get_args

from ._core.latch import Latch
from ._core.write import Write
from ._gen.intentledger.v1 import ledger_pb as pb
from ._input import whole
from ._lazy import lazy
from ._model import Amended, Claim
from ._money import FollowUp, HasPart, Part, part_from
from .errors import Ended, Invalid, OverBudget, Stale, Unavailable

_NO_PART = part_from(None, "", 0)


class NoMarks:
    """What a grant has in place of `Marks` if no ledger gave it, as in a tool's own tests."""

    def record_read(self) -> Write | None:
        return None

    def record_amount(self, grant: "Grant", amount: int, before_call: bool) -> Write | None:
        return None

    def is_outage(self, waited: float) -> bool:
        return False


_NO_MARKS = NoMarks()


class Grant(HasPart):
    """The right to make one provider call, which must carry `token` as its key or reference.

    Read the token only when the call is about to leave. At a provider with `needs_token`, a tool that
    raises before then is known to have made no call.
    """

    def __init__(self, token: str, fence: int, *, needs_token: bool = False) -> None:
        self._token, self._fence, self._needs_token = token, fence, needs_token
        self._pid = os.getpid()
        self._first: dict[str, str] = {}
        """Its "was" is "read" or "sealed", whichever came first. `setdefault` decides atomically, for copies too."""
        self._marks = _NO_MARKS
        self._exposed: set[str] = set()
        """The tokens of this call that have been read, at any kind of provider. Copies share it."""
        self._charged: int | None = None
        self._amount_writes: dict[str, Write | None] = {}
        """By token, the last of each item of the call."""
        self._told: set[Write | None] = set()
        """Those whose refusal their own grant has raised. The tool may decline that item, and send the others."""
        self._bad_amount: Exception | None = None
        self._denied: set[str] = set()
        """The tokens of this call that the refusal of an amount has kept from their tool. Copies share it."""
        self._given_up: list[Unavailable] = []
        """What the tool was told of an outage, if anything. Copies share it."""
        self._in_batch = False
        self._has_answered = False
        """Its tool has run to its end, and returned a receipt."""
        self._stop = Latch()
        self._needs: list[Claim] = []
        self._granted: pb.Claim | None = None

    @lazy
    def _claim(self) -> Claim | None:
        return None if self._granted is None else Claim(self._granted)

    @lazy
    def part(self) -> Part:  # type: ignore[override]
        return _NO_PART if self._claim is None else self._claim.part

    @classmethod
    def _of(cls, answers: Sequence[pb.ClaimResponse], *, needs_token: bool) -> list["Grant"]:
        """The grants of one call. It may send all under the key of one, so to read any is to read all."""
        grants: list[Grant] = []
        for answer in answers:
            claim = answer.claim
            assert claim is not None
            grant = cls(claim.token, claim.fence, needs_token=needs_token)
            grant._granted, grant._needs = claim, list(map(Claim, answer.needs))
            grant._in_batch = len(answers) > 1
            if grants:
                grant._first, grant._exposed, grant._stop = grants[0]._first, grants[0]._exposed, grants[0]._stop
                grant._given_up, grant._amount_writes = grants[0]._given_up, grants[0]._amount_writes
                grant._told, grant._denied = grants[0]._told, grants[0]._denied
            grants.append(grant)
        return grants

    @property
    def needs(self) -> list[Claim]:
        """The effects that the call needs, oldest first, with their receipts and actual amounts."""
        if not all(need.token for need in self._needs):
            raise Invalid("observe-only mode could not find what this call needs, so it cannot show grant.needs")
        return self._needs

    @property
    def amended(self) -> list[Amended]:
        """For an amendment: the effect that it changes, and the amendments since, in order."""
        return [] if self._claim is None else self._claim.amended

    @property
    def request(self) -> Any:
        """The request as a check will see it. In a batch call it tells which item this grant is for."""
        return None if self._claim is None else self._claim.request

    @property
    def amount(self) -> int:
        """What to send to the provider. It is less than was asked for if the ledger has taken refunds off."""
        return self.part.amount

    @property
    def sale(self) -> str:
        """The token of the sale that the call follows up. For a call that opens one, this reads its own."""
        return self.part.sale if self.amended else self.token

    @property
    def sale_receipt(self) -> Any:
        """For a follow-up: the receipt of the call that opened its sale, such as the hold that it captures."""
        if self.purpose in get_args(FollowUp) and not self.amended:
            raise Invalid("observe-only mode could not find the sale that this call follows up")
        return None if self._claim is None else self._claim.sale_receipt

    @property
    def refunded(self) -> int:
        """What was given back of the effects that this one replaces."""
        return 0 if self._claim is None else self._claim.refunded

    @property
    def charged(self) -> int | None:
        """Set this to the actual amount, if it is not the one that was claimed.

        It is written to the ledger at once, so that it survives a crash. If the call is still to come, setting
        it waits for that write, and raises OverBudget if the amount does not fit. A coroutine awaits `set_charged`.
        """
        return self._charged

    @charged.setter
    def charged(self, amount: int | None) -> None:
        with self._charging(amount) as write:
            if write is not None and write.needed:
                # The call may have gone, so an outage raises nothing here. The read of the token awaits the verdict.
                has_limit = self._granted is not None and bool(self._granted.budget or self._granted.accounts)
                self._block(write, "grant.charged", "await grant.set_charged(amount)")
                if has_limit and (self._in_batch or not self._needs_token):  # No such read need come.
                    write.block()
            elif write is not None:
                write.block_outside_loop()

    async def set_charged(self, amount: int | None) -> None:
        """Sets `charged`, and leaves the event loop free meanwhile."""
        with self._charging(amount) as write:
            if write is not None:
                await write.done(briefly=not write.needed)

    @contextmanager
    def _charging(self, amount: int | None) -> Iterator[Write | None]:
        # A provider that takes no token may have been called already, unless the claim was left to be priced here.
        unpriced = self._claim is None or self._claim._amount == 0
        self._denied.discard(self._token)
        try:
            self._charged = None if amount is None else whole("grant.charged", amount)
            before_call = not self._exposed and (self._needs_token or unpriced)
            if amount is None or self._pid != os.getpid():
                self._amount_writes[self._token] = None
            else:
                self._amount_writes[self._token] = self._marks.record_amount(self, amount, before_call)
            yield self._amount_writes[self._token]
        except (Invalid, OverBudget, Stale) as error:
            self._bad_amount = error
            self._told.add(self._amount_writes.get(self._token))
            if self._needs_token and not self._exposed:
                self._denied.add(self._token)
            raise

    @property
    def token(self) -> str:
        """Raises if the claim was given up or fenced while the token was unread.

        The first read may wait for a write to the ledger, so a coroutine awaits `read_token` in its place.
        On an event loop it raises Unavailable if the ledger is out of reach, and does not wait the outage out.
        """
        self._read()
        return self._token

    async def read_token(self) -> str:
        """Gives `token`, and leaves the event loop free meanwhile. After this, `token` and `fence` never wait."""
        for amount in self._unjudged_amounts():
            with self._judging(amount):
                await amount.done()
        if (write := self._start_read()) is not None:
            await write.done(briefly=not write.needed)
        self._end_read()
        return self._token

    @property
    def fence(self) -> int:
        """Grows with every claim of the task. Reading it counts as reading the token."""
        self._read()
        return self._fence

    @property
    def cancelled(self) -> bool:
        """The attempt is over, so a call that has not been sent should not be."""
        return self._stop.cause is not None

    def on_cancel(self, stop: Callable[[], object]) -> None:
        """Has `stop` called, on another thread, when the call should end. It must not block.

        This is for blocking calls. A coroutine is cancelled without it.
        """
        self._stop.listen(lambda _: stop())

    def _read(self) -> None:
        for amount in self._unjudged_amounts():
            with self._judging(amount):
                self._wait_for(amount)
        if (write := self._start_read()) is not None and write.needed:
            self._wait_for(write)
        elif write is not None:
            write.block(briefly=True)
        self._end_read()

    def _wait_for(self, write: Write) -> None:
        if self._block(write, "grant.token", "await grant.read_token()"):
            return
        error = Unavailable(
            "the ledger does not answer, and grant.token would stop the event loop until it does. "
            "Retry the step. To wait through an outage, use `await grant.read_token()`"
        )
        self._given_up.append(error)
        self._seal()
        raise error

    def _block(self, write: Write, name: str, instead: str) -> bool:
        """A property cannot await, so on an event loop it does not wait out an outage. Says whether the write ended."""
        if asyncio._get_running_loop() is not None:
            if write.needed or not write.ended:
                warnings.warn(f"{name} holds up the event loop at this provider: use `{instead}`", RuntimeWarning, 2)
            if not write.outwaits(self._marks.is_outage):
                return False
        write.block()
        return True

    def _unjudged_amounts(self) -> list[Write]:
        """A token's first read shows that its call is still to come, which `_charging` cannot always know."""
        if not self._amount_writes or self._token in self._exposed:
            return []
        if self._first.get("was") == "sealed" or self._pid != os.getpid():
            return []
        own = self._amount_writes.get(self._token)
        if self._exposed:  # The batch sends one item at a time.
            return [own] if own else []
        others = [write for write in list(self._amount_writes.values()) if write is not own and write not in self._told]
        return list(filter(None, [own, *others]))

    @contextmanager
    def _judging(self, amount: Write) -> Iterator[None]:
        try:
            yield
            if amount.failure is not None:
                raise amount.failure
        except (Invalid, OverBudget, Stale) as error:
            self._bad_amount = error
            self._denied.add(self._token)
            if amount is self._amount_writes.get(self._token):
                self._told.add(amount)
            raise

    def _was_denied(self) -> bool:
        """The tool wanted the token for its call, and never got it."""
        return self._token in self._denied and self._token not in self._exposed

    def _start_read(self) -> Write | None:
        """Returns what to wait for. Until the ledger knows of the read, it would void a call that went out."""
        is_first = not self._exposed
        self._exposed.add(self._token)
        if not self._needs_token:
            return self._marks.record_read() if is_first and self._pid == os.getpid() else None
        if self._first.get("was") == "read":
            return None
        # The parent would not see this read, and could decline a call that was made.
        if self._pid != os.getpid():
            raise Ended("read grant.token before the fork, and give the child its value")
        if "was" in self._first:
            return None
        self._first["asked"] = "yes"
        return self._marks.record_read()

    def _end_read(self) -> None:
        if self._needs_token and self._decide("read") != "read":
            if self._given_up:
                raise Unavailable(str(self._given_up[0]))
            raise Ended("the claim was given up before its token was read, so no call may be made under it")

    def _decide(self, fate: str) -> str:
        return self._first.setdefault("was", fate)

    def _seal(self) -> bool:
        """Says whether it is certain that no call was made. If so, none can be from now on."""
        return self._needs_token and self._decide("sealed") == "sealed"

    def _is_being_read(self) -> bool:
        return "asked" in self._first and "was" not in self._first

    def _open(self) -> None:
        """Once the claim is committed, a read needs nobody's leave."""
        self._amount_writes.clear()
        self._decide("read")
