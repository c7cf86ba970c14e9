"""Ready checks, one for each kind of provider in docs/providers.md.

Each takes functions that are all blocking or all async. One that raises makes the finding "unknown",
or "throttled" if it raises Throttled. One may also return a Finding of its own, to give an amount or to
say "ended". It must return Pending(receipt) whenever the provider's result is still to come, and
Finding("confirmed", receipt) once that result is final. A bare receipt leaves a pending effect pending.
"""

import inspect
import time
from collections.abc import Awaitable, Callable
from typing import Any

from ._model import Claim
from ._provider import Chore, Finding, Outcome, Traits
from ._values import Pending
from .errors import Declined, Invalid

__all__ = ["Throttled", "fencing", "idempotent", "lookup", "opaque"]

Ask = Callable[[Claim], Any]


class Throttled(Exception):
    """Raise this when the provider says to slow down."""


def fencing(find_or_bar: Ask) -> Chore:
    """For a service that finds a token's effect or bars the token for good, in one transaction.

    `find_or_bar` returns the receipt, or None once it has barred the token.
    """
    return _ready(lambda claim: _ask(find_or_bar, claim, if_none="barred"), needs_token=True, fencing=True)


def lookup(search: Ask) -> Chore:
    """For a provider that can be searched by token. `search` returns the receipt, or None.

    None frees the slot only after the provider's `late_call_bound`. Set its `needs_token` if every call carries one.
    """
    return _ready(lambda claim: _ask(search, claim, if_none="absent"))


def idempotent(repeat: Ask, *, key_life: float, margin: float | None = None, search: Ask | None = None) -> Chore:
    """For a provider that replays its first answer under an idempotency key.

    `repeat` sends `claim.request` again under `claim.token`, and returns the receipt. It raises
    Declined only for a refusal that the provider has stored under the key.

    Once the provider has forgotten the key, a repeat is a second effect. So `repeat` is used only until
    `margin` before the end of `key_life`. The margin, a quarter of it by default, must cover a request's
    duration. The age is the greatest that any clock suggests. After that, once a clock has been seen to
    be wrong, and when a repeat fails unclearly,
    `search` may find the receipt. A miss proves nothing, and leaves the claim to a person.
    """
    margin = key_life / 4 if margin is None else margin
    if not 0 < margin < key_life:
        raise Invalid(f"margin {margin} must be above 0 and below key_life {key_life}")
    window, tolerance = key_life - margin, min(margin / 2, Traits.future_tolerance)

    def repeatable(claim: Claim) -> bool:
        by_the_stamp = time.time() - claim.claimed_at
        # A claim from the future shows that the clocks cannot be compared. The defaults are for users' stand-ins.
        if by_the_stamp < -tolerance or getattr(claim, "search_only", False):
            return False
        return getattr(claim, "age", by_the_stamp) < window

    def check(claim: Claim) -> Any:
        if not repeatable(claim):
            return Finding("unknown") if search is None else _ask(search, claim, if_none="unknown")

        def failed(error: Exception) -> Any:
            if isinstance(error, Declined):
                return Finding("barred")
            if search is None or isinstance(error, Throttled):
                return _failed(error)
            return _ask(search, claim, if_none="unknown")

        return _then(lambda: repeat(claim), lambda receipt: _found(receipt, "exists"), failed)

    async def check_on_loop(claim: Claim) -> Any:
        """The age is judged where the request is sent, however long the loop kept this waiting."""
        return await _value(check(claim))

    chosen = check_on_loop if inspect.iscoroutinefunction(repeat) else check
    return _ready(chosen, needs_token=True, future_tolerance=tolerance, longest_poll=min(max(window / 10, 0.1), 20))


def opaque(_: Claim) -> Finding:
    """The check of a provider that cannot be asked: the claim waits for `Ledger.settle`."""
    return Finding("unknown")


vars(opaque)["traits"] = Traits(opaque=True)


def _ready(check: Chore, **traits: Any) -> Chore:
    vars(check)["traits"] = Traits(heeds_search_only=True, **traits)
    return check


def _ask(ask: Ask, claim: Claim, if_none: Outcome) -> Any:
    return _then(lambda: ask(claim), lambda receipt: _found(receipt, if_none), _failed)


def _found(receipt: Any, if_none: Outcome) -> Finding:
    if isinstance(receipt, Finding):
        return receipt
    if isinstance(receipt, Pending):
        return Finding("pending", receipt.receipt)
    if if_none != "exists" and receipt is not None and not receipt:
        raise Invalid(f"a search returned {receipt!r}: it must return a receipt, or None if there is none")
    return Finding(if_none) if receipt is None else Finding("exists", receipt)


def _failed(error: Exception) -> Finding:
    if isinstance(error, Throttled):
        return Finding("throttled")
    raise error


def _then(start: Callable[[], Any], returned: Callable[[Any], Any], raised: Callable[[Exception], Any]) -> Any:
    """Continues at once after a blocking function, and in a coroutine after an async one."""

    async def later(pending: Awaitable[Any]) -> Any:
        try:
            value = await pending
        except Exception as e:
            return await _value(raised(e))
        return returned(value)

    try:
        value = start()
    except Exception as e:
        return raised(e)
    return later(value) if inspect.isawaitable(value) else returned(value)


async def _value(result: Any) -> Any:
    return await result if inspect.isawaitable(result) else result
