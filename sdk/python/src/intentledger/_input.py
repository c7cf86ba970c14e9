"""Checks of what the wire format could not carry. The ledger judges the rest."""

import math
from typing import Any

from ._model import Intent, Span
from ._values import encode
from .errors import Invalid


def millis(name: str, seconds: float, bits: int = 32) -> int:
    """Rounds up, so that no bound or lease becomes shorter than stated."""
    longest = ((1 << bits) - 1) // 1000
    if not isinstance(seconds, int | float) or not 0 <= seconds <= longest:
        raise Invalid(f"{name} must be a number from 0 to {longest}, not {seconds!r}")
    return math.ceil(seconds * 1000)


def whole(name: str, value: int, bits: int = 63) -> int:
    if not isinstance(value, int) or isinstance(value, bool) or not 0 <= value < 1 << bits:
        raise Invalid(f"{name} must be an integer from 0 to {(1 << bits) - 1}, not {value!r}")
    return value


def text(name: str, value: str) -> str:
    if not isinstance(value, str):
        raise Invalid(f"{name} must be a str, not {value!r}")
    return value


def checked_intent(intent: Intent) -> Intent:
    """Returns it with its span as a Span."""
    if not isinstance(intent, Intent) or not isinstance(intent.kind, str) or not isinstance(intent.subject, str):
        raise Invalid(f"an intent must be an Intent whose kind and subject are str, not {intent!r}")
    if not intent.kind:
        raise Invalid("an intent needs a kind")
    if (span := intent.span) is None:
        return intent
    if not isinstance(span, tuple | list) or len(span) != 2 or not all(isinstance(end, int) for end in span):
        raise Invalid(f"a span must be two integers, as nights() gives, not {span!r}")
    if span[0] >= span[1]:
        raise Invalid(f"a span must end after it starts, but this one is from {span[0]} to {span[1]}")
    return Intent(intent.kind, intent.subject, Span(*span))


def payload(name: str, value: Any, *, is_request: bool = False) -> bytes:
    try:
        return encode(value, is_request=is_request)
    except (TypeError, ValueError, RecursionError) as e:
        raise Invalid(f"the {name} cannot be stored: {e}") from None
