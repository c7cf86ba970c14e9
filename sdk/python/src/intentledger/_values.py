"""Requests, receipts, decisions and results are stored as JSON."""

import dataclasses
import datetime
import decimal
import enum
import json
import uuid
from typing import Any

MAX_PAYLOAD = 1 << 20


def _plain(value: Any) -> Any:
    if isinstance(value, datetime.date):
        return value.isoformat()
    if isinstance(value, decimal.Decimal | uuid.UUID):
        return str(value)
    if isinstance(value, enum.Enum):
        return value.value
    if dataclasses.is_dataclass(value) and not isinstance(value, type):
        return dataclasses.asdict(value)
    if hasattr(value, "model_dump"):  # Pydantic, which agent frameworks use for tools' arguments.
        return value.model_dump(mode="json")
    raise TypeError(f"{type(value).__name__} is not JSON")


# Keys are sorted because the ledger compares requests as bytes.
_encoder = json.JSONEncoder(sort_keys=True, separators=(",", ":"), ensure_ascii=False, allow_nan=False, default=_plain)


def encode(value: Any) -> bytes:
    """Raises TypeError or ValueError for what is not JSON, or is too large."""
    data = b"" if value is None else _encoder.encode(value).encode()
    if len(data) > MAX_PAYLOAD:
        raise ValueError(f"it is {len(data)} bytes, and the limit is {MAX_PAYLOAD}")
    return data


def decode(data: bytes) -> Any:
    """What another client stored in another format is returned as bytes."""
    try:
        return json.loads(data) if data else None
    except ValueError:
        return data
