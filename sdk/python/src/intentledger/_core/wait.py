"""Spends a step's patience on one refusal."""

import asyncio
import math
import time

from ..errors import Parked, Refused, Unresolved
from .scope import Scope

MIN_ROUND = 0.05
"""Keeps a refusal that the ledger does not park from being repeated in a tight loop."""
_MAX_SLICE = 30.0


class Wait:
    """The ledger does the waiting, in slices. Between two, the SDK can clear what is in the way."""

    def __init__(self, scope: Scope, lease: float, patience: float, parked: set[str]) -> None:
        """`parked` has the tokens of claims in doubt that have already used up this attempt's patience."""
        self.scope, self._limit, self._parked = scope, patience, parked
        # A step that will be retried has usually been within two leases. Half the limit makes
        # sure that even a hurried caller gets to adopt what one that won't has left.
        self._slice = min(2 * lease, patience / 2, _MAX_SLICE)
        self._start = time.monotonic()
        self._round = 0.0
        self._is_a_look = False

    def _elapsed(self) -> float:
        return time.monotonic() - self._start

    def next_ms(self) -> int:
        """A request that waits and then succeeds names no claim, so a traced call first looks at what is in its way."""
        self._round = self._elapsed()
        self._is_a_look = self.scope.waits is not None and self.scope.waits.under_way is None
        if self._is_a_look:
            return 0
        return math.ceil(1000 * max(min(self._slice, self._limit - self._round), 0))

    def over(self) -> bool:
        return self._elapsed() >= self._limit

    def long(self) -> bool:
        return self._elapsed() >= self._slice

    async def again(self, refusal: Refused) -> None:
        """Returns when it is time for another request. Raises the refusal if patience has run out."""
        if self.scope.waits is not None:
            self.scope.waits.begin(refusal.claims)
        was_a_look, self._is_a_look = self._is_a_look, False
        if was_a_look and not self.over():
            return
        if isinstance(refusal, Unresolved) and refusal.ahead:  # Its turn gives up on calls that do not move.
            await self.scope.wait(asyncio.sleep(self._round + MIN_ROUND - self._elapsed()))
            self._start, self._round = time.monotonic(), 0
            return
        elapsed = self._elapsed()
        in_doubt = {c.token for c in refusal.claims if c.state == "in_doubt" and isinstance(refusal, Unresolved)}
        no_check = any(c.no_check for c in refusal.claims)
        if self._limit and in_doubt and (elapsed >= self._limit or in_doubt & self._parked or no_check):
            self._parked |= in_doubt
            hint = "Its provider has no check, so" if no_check else "If no check can decide it,"
            why = f"parked: {refusal}. {hint} a person must settle it: see intentledger claims"
            raise Parked(why, refusal.claims) from None
        if elapsed >= self._limit:
            raise refusal
        await self.scope.wait(asyncio.sleep(min(self._round + MIN_ROUND, self._limit) - elapsed))
        self._round = self._elapsed()
