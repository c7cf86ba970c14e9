"""Requests, receipts, decisions and results are stored as JSON."""

import base64
import dataclasses
import datetime
import decimal
import enum
import json
import math
import re
import sys
import uuid
from functools import partial
from typing import Any, Generic, TypeVar

from ._pydantic import Dumper

MAX_PAYLOAD = 1 << 20
_MAX_COMPARED = 64 << 10  # The ledger compares larger requests as bytes.
_QUOTED_NUMBER = re.compile(rb'"-?[0-9][-+.0-9E]*"')
_BYTES = "intentledger.bytes"  # The one key of an object that stands for bytes.

T = TypeVar("T")


@dataclasses.dataclass(frozen=True)
class Pending(Generic[T]):
    """What a tool or a check returns when the provider has accepted the call, and its result is still to come.

    In a step's result it is stored as {"pending": receipt}.
    """

    receipt: T


def _plain(is_request: bool, value: Any) -> Any:
    if isinstance(value, Pending):
        return {"pending": value.receipt}
    if isinstance(value, datetime.date):
        return value.isoformat()
    if isinstance(value, decimal.Decimal | uuid.UUID):
        return str(value)
    if isinstance(value, bytes):
        return {_BYTES: base64.b64encode(value).decode()}
    if isinstance(value, enum.Enum):
        return value.value
    if dataclasses.is_dataclass(value) and not isinstance(value, type):
        return dataclasses.asdict(value)
    if hasattr(value, "model_dump"):
        return Dumper(_encoders[is_request].encode, is_request).dump(value)
    if type(value).__module__.startswith("stripe.") and hasattr(value, "to_dict"):
        return _less_client_secrets(value.to_dict())
    raise TypeError(f"{type(value).__name__} is not JSON")


def _less_client_secrets(value: Any) -> Any:
    """Whoever has a payment's client secret can complete it, so Stripe says not to store one."""
    if isinstance(value, dict):
        return {key: _less_client_secrets(part) for key, part in value.items() if key != "client_secret"}
    return list(map(_less_client_secrets, value)) if isinstance(value, list) else value


# Keys are sorted so that equal values are equal bytes.
_Encoder = partial(json.JSONEncoder, sort_keys=True, separators=(",", ":"), ensure_ascii=False, allow_nan=False)
_encoders = {is_request: _Encoder(default=partial(_plain, is_request)) for is_request in (False, True)}
_only_json = _Encoder()


def encode(value: Any, *, is_request: bool = False) -> bytes:
    """Raises TypeError or ValueError for what is not JSON, or is too large."""
    return _encode(_encoders[is_request], value)


def encode_if_plain(value: Any) -> bytes | None:
    """None unless the value can be stored, and has no part that must be converted for that."""
    try:
        return _encode(_only_json, value)
    except (TypeError, ValueError, RecursionError):
        return None


def _encode(encoder: json.JSONEncoder, value: Any) -> bytes:
    # Half of a character, which UTF-8 cannot hold, becomes JSON's escape for it.
    data = b"" if value is None else encoder.encode(value).encode(errors="backslashreplace")
    if len(data) > MAX_PAYLOAD:
        raise ValueError(f"it is {len(data)} bytes, and the limit is {MAX_PAYLOAD}")
    return data


def decimals_in(request: Any, stored: bytes) -> bytes:
    """Shows the ledger which strings of a stored request were Decimals, so that "300.0" is no other call than "300"."""
    if len(stored) > _MAX_COMPARED or not _QUOTED_NUMBER.search(stored):
        return b""
    return encode(_decimals(request))


def _decimals(value: Any) -> Any:
    if isinstance(value, decimal.Decimal):
        return True
    if value is None or isinstance(value, str | int | float):
        return None
    if isinstance(value, dict):
        marks = {key if isinstance(key, str) else json.dumps(key): _decimals(part) for key, part in value.items()}
        return {key: mark for key, mark in marks.items() if mark} or None
    if isinstance(value, list | tuple):
        items = list(map(_decimals, value))
        return items if any(items) else None
    return _decimals(_plain(True, value))


def decode(data: bytes) -> Any:
    """What is not JSON, such as a receipt that a person typed, is returned as text, or failing that as bytes.

    Whatever this returns can be stored again, as a step's result must be.
    """
    if not data:
        return None
    try:
        text = data.decode().removeprefix("\ufeff")
    except UnicodeDecodeError:
        return data
    try:
        value = _decoder.decode(text)
    except (ValueError, RecursionError):
        return text
    # A booking code such as 12E45 is also a number, which would not read as it was typed.
    return text if isinstance(value, float | decimal.Decimal) and repr(value) != text.strip() else value


def _finite(text: str) -> float | decimal.Decimal:
    """A fraction that no float holds keeps its digits, so that a check does not send a rounded one."""
    if len(text) <= sys.float_info.dig and "." in text and "e" not in text and "E" not in text:
        return float(text)
    if not math.isfinite(number := float(text)):
        raise ValueError(f"{text} is not a finite number")
    shown = repr(number)
    return number if shown == text or decimal.Decimal(shown) == decimal.Decimal(text) else decimal.Decimal(text)


def _restore(value: dict[str, Any]) -> Any:
    is_bytes = len(value) == 1 and isinstance(value.get(_BYTES), str)
    return base64.b64decode(value[_BYTES]) if is_bytes else value


_decoder = json.JSONDecoder(object_hook=_restore, parse_float=_finite, parse_constant=_finite)
