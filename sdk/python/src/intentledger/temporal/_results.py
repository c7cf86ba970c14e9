"""Stores an activity's result in a form that its workflow can read, and that has passed its worker's codec.

Temporal shows an activity no codec. So this wraps the method through which a worker starts every activity.
"""

import asyncio
import json
from collections.abc import Coroutine
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from contextvars import ContextVar
from typing import Any, NamedTuple

from temporalio import activity
from temporalio.api.common.v1 import Payload, Payloads
from temporalio.common import RawValue
from temporalio.converter import PayloadCodec
from temporalio.exceptions import ApplicationError
from temporalio.worker import ExecuteActivityInput
from temporalio.worker._activity import _ActivityInboundImpl

from .._values import Pending, encode

IS_STEP = "_intentledger_step"
"""An attribute of the functions that `as_step` makes."""
_PAYLOAD = "temporal.Payload"  # The one key of a stored result that is not plain JSON.
_ENCODED = b"intentledger/encoded"  # The encoding of a payload that holds what a codec gave.


class _Codec(NamedTuple):
    codec: PayloadCodec
    """It is bound to no workflow, since another workflow that names the step is handed the same result."""
    loop: asyncio.AbstractEventLoop


_of_worker: ContextVar[_Codec | None] = ContextVar("intentledger.temporal.codec", default=None)
_execute = _ActivityInboundImpl.execute_activity


async def _execute_with_codec(inbound: _ActivityInboundImpl, input: ExecuteActivityInput) -> Any:
    codec = inbound._worker._data_converter.payload_codec
    if (
        codec is not None
        and getattr(input.fn, IS_STEP, False)
        and not isinstance(input.executor, ThreadPoolExecutor | None)
    ):
        why = (
            "as_step cannot reach the worker's payload codec from another process. Give the worker a ThreadPoolExecutor"
        )
        raise ApplicationError(why, type="Invalid", non_retryable=True)
    mark = _of_worker.set(None if codec is None else _Codec(codec, asyncio.get_running_loop()))
    try:
        return await _execute(inbound, input)
    finally:
        _of_worker.reset(mark)


_ActivityInboundImpl.execute_activity = _execute_with_codec  # type: ignore[method-assign, assignment]


def storable(result: Any) -> Any:
    return _as_json(result) if (worker := _of_worker.get()) is None else _on(worker, astorable(result))


def restored(stored: Any) -> Any:
    return _as_written(stored) if (worker := _of_worker.get()) is None else _on(worker, arestored(stored))


async def astorable(result: Any) -> Any:
    if (worker := _of_worker.get()) is None:
        return _as_json(result)
    encoded = Payloads(payloads=await worker.codec.encode(activity.payload_converter().to_payloads([_tagged(result)])))
    return {_PAYLOAD: Payload(metadata={"encoding": _ENCODED}, data=encoded.SerializeToString()).SerializeToString()}


async def arestored(stored: Any) -> Any:
    if (worker := _of_worker.get()) is None or (encoded := _encoded_in(stored)) is None:
        return _as_written(stored)
    (payload,) = await worker.codec.decode(encoded.payloads)
    return RawValue(payload)


def _on(worker: _Codec, job: Coroutine[Any, Any, Any]) -> Any:
    """The job gets this thread's context."""
    return asyncio.run_coroutine_threadsafe(job, worker.loop).result()


def _as_json(result: Any) -> Any:
    """A result with classes of its own is stored as Temporal's converter writes it, which the workflow can read."""
    if _is_plain(result):
        return result
    try:
        (payload,) = activity.payload_converter().to_payloads([_tagged(result)])
    except (TypeError, ValueError, RuntimeError):  # The try must not fail for this after its bookings are made.
        return result
    if payload.metadata.get("encoding") == b"json/plain" and len(payload.metadata) == 1:
        with suppress(ValueError):  # It holds NaN or an infinity.
            encode(as_json := json.loads(payload.data))
            return as_json
    return {_PAYLOAD: payload.SerializeToString()}


def _tagged(value: Any) -> Any:
    """Temporal's converter would write a Pending as it writes any dataclass, with no word of what it is."""
    if type(value) is dict:
        return {key: _tagged(part) for key, part in value.items()}
    if type(value) in (list, tuple):
        return type(value)(map(_tagged, value))
    return {"pending": value.receipt} if isinstance(value, Pending) else value


def _is_plain(value: Any) -> bool:
    if type(value) is dict:
        return all(type(key) is str and _is_plain(part) for key, part in value.items())
    if type(value) is list:
        return all(map(_is_plain, value))
    return value is None or type(value) in (str, int, bool, bytes, Pending)


def _payload_in(stored: Any) -> Payload | None:
    return Payload.FromString(stored[_PAYLOAD]) if isinstance(stored, dict) and stored.keys() == {_PAYLOAD} else None


def _encoded_in(stored: Any) -> Payloads | None:
    payload = _payload_in(stored)
    return Payloads.FromString(payload.data) if payload and payload.metadata.get("encoding") == _ENCODED else None


def _as_written(stored: Any) -> Any:
    if _encoded_in(stored) is not None:
        raise ApplicationError("the step's result was stored through a payload codec, and this worker has none")
    return stored if (payload := _payload_in(stored)) is None else RawValue(payload)
