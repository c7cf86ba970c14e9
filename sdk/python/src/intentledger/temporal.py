"""Temporal: one try of an activity is one attempt, and the tools that it calls are the effects."""

import asyncio
import contextvars
import functools
import inspect
import json
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import Any, ParamSpec, TypeVar, cast

from temporalio import activity
from temporalio.api.common.v1 import Payload
from temporalio.common import RawValue
from temporalio.exceptions import ApplicationError

from ._adapter.approval import Approval
from ._adapter.holder import Try
from ._asyncio import AsyncAttempt, AsyncLedger
from ._base import BaseAttempt, StepOptions
from ._blocking import Attempt, Ledger
from ._engine import Pulse, while_waiting
from ._input import whole
from ._model import Intent
from ._one_call import OneCall, one_call_of
from ._protect import arguments_of, from_arguments
from ._values import Pending, encode
from .errors import LedgerError, NotPerformed, Stale, TaskClosed, Undone, Unmet

__all__ = ["Pause", "approval_for", "as_step", "is_pause"]

P = ParamSpec("P")
R = TypeVar("R")

_PAUSE, _QUESTION = "intentledger.Pause", "intentledger.Question"
_PAYLOAD = "temporal.Payload"  # The one key of a stored result that only Temporal's converter could encode.
_UNNAMED = (
    "an approval of this step is out of date, and the activity does not say which one it brings. "
    "Pass it approval_for(the Pause), and name that argument with as_step(approval=...)"
)
_MAX_HEARTBEAT_GAP = 0.5  # A cancellation reaches a waiting thread only this often.


class Pause(ApplicationError):
    """Raise this from an activity, or from a tool's `before`, to wait for a person.

    The step is released, and Temporal does not retry. The workflow waits for its signal, and then runs
    the activity again with `approval_for` the failure. If what the step counts on or needs has changed by then,
    the activity fails with the type "Stale", and is not retried: run it with no approval, so that it asks again.
    """

    def __init__(self, message: str, *details: Any) -> None:
        super().__init__(message, *details, type=_PAUSE, non_retryable=True)


def is_pause(error: BaseException) -> bool:
    """Whether the ActivityError that a workflow caught is a Pause."""
    return isinstance(error.__cause__, ApplicationError) and error.__cause__.type == _PAUSE


def approval_for(error: BaseException) -> str:
    """From the ActivityError of a Pause: what to give the activity once the person has said yes to that question."""
    cause: BaseException | None = error
    while cause is not None and not (isinstance(cause, ApplicationError) and cause.type == _QUESTION):
        cause = cause.__cause__
    if cause is None:
        raise ValueError(f"{error!r} is not the Pause of an activity under as_step")
    return str(cause.details[0])


def as_step(
    ledger: Ledger | AsyncLedger,
    *,
    task: str | Callable[..., str],
    step: str | Callable[..., str],
    approval: Callable[..., str | None] | None = None,
    step_input: Callable[..., Any] | None = None,
    round: int | Callable[..., int] = 0,
    lease: float = 5,
    patience: float = 60,
    requires: Sequence[Intent] | Callable[..., Sequence[Intent]] = (),
    allow_undone: bool = False,
    leave_unfounded: bool = False,
    reopen: int | Callable[..., int | None] | None = None,
) -> Callable[[Callable[P, R]], Callable[P, R]]:
    """Runs each try of an activity as an attempt at a step. Put it below `@activity.defn`.

    Directly above `@protect`, it makes a step of one call, which waits for the ledger only twice.

    `task`, `step`, `round`, `requires` and `reopen` may be functions of any of the activity's arguments, which they ask
    for by name. Take the names from the business, never from a run or activity id.

    `step_input` picks what the job was asked to do. A try with another one fails, and is not handed this one's result.
    An activity that may Pause needs `approval`, which picks from its arguments the value of `approval_for`, or None.

    A try takes the step over at once from its own workflow's earlier tries, which cannot take it back. It waits for
    another workflow's. `round` only orders tries that were scheduled in the same millisecond, as all are in an
    ActivityEnvironment.

    If a protected call failed and was not made good, the try fails as Unmet.
    A step that is Undone is not retried. The failure's one detail is the number that `reopen` takes.
    """

    def decorate(function: Callable[P, R]) -> Callable[P, R]:
        signature, is_async = inspect.signature(function), inspect.iscoroutinefunction(function)
        if is_async != isinstance(ledger, AsyncLedger):
            raise TypeError(f"{function.__name__} needs {'an AsyncLedger' if is_async else 'a Ledger'}")
        task_of, step_of = from_arguments("task", task, signature), from_arguments("step", step, signature)
        round_of = from_arguments("round", round, signature)
        approval_of = from_arguments("approval", cast(Any, approval), signature)
        input_of = from_arguments("step_input", cast(Any, step_input), signature)
        reopen_of = from_arguments("reopen", cast(Any, reopen), signature)
        requires_of = from_arguments("requires", requires, signature)

        def step_for(this: Try, args: Any, kwargs: Any) -> tuple[str, str, StepOptions, OneCall | None]:
            info, arguments = activity.info(), arguments_of(signature, args, kwargs)
            limit = info.start_to_close_timeout
            options = StepOptions(
                lease=lease,
                patience=patience,
                rank=_rank(info, whole("round", round_of(arguments), 32)),
                deadline=limit.total_seconds() if limit and limit.days < 30 else None,  # Unset can show as years.
                requires=requires_of(arguments),
                allow_undone=allow_undone,
                leave_unfounded=leave_unfounded,
                reopen=reopen_of(arguments),
                step_input=input_of(arguments),
            )
            # A local activity's time is its worker's, which cannot order tries. So it fences none, and waits.
            order = {"rank": 0} if info.is_local else {"may_fence": this.may_fence}
            signed = {**options, **order, "decisions": [this.signature()]}
            task, step, options = task_of(arguments), step_of(arguments), cast(StepOptions, signed)
            call = None if approval is not None else one_call_of(function, task, step, args, kwargs)
            return task, step, options if call is None else call.joined_to(options), call

        def approval_in(attempt: BaseAttempt, args: Any, kwargs: Any) -> Approval:
            attempt._state.calls.by_adapter = True
            stated = approval_of(arguments_of(signature, args, kwargs))
            if not isinstance(stated, str | None):
                raise ApplicationError(
                    f"approval must give what approval_for gave, or None, not {stated!r}",
                    type="Invalid",
                    non_retryable=True,
                )
            return Approval(attempt._state, _try().workflow, None if approval is None else stated or "")

        def run(*args: Any, **kwargs: Any) -> Any:
            def work(attempt: Attempt) -> Any:
                given = approval_in(attempt, args, kwargs)
                if not this.has_signed(attempt._state):
                    attempt._engine.run(attempt._job(this.sign))
                try:
                    with _checking(given, attempt), _ungrouping():
                        if given.id:
                            attempt._engine.run(attempt._job(given.take_up))
                        return attempt.finish(_storable(call.make(attempt) if call else function(*args, **kwargs)))
                except Pause as pause:
                    raise pause from _question(attempt._engine.run(attempt._job(given.ask)), pause)

            with _retry_rules(), _heartbeats(None):
                task, step, options, call = step_for(this := _try(), args, kwargs)
                return _restored(cast(Ledger, ledger).run(task, step, work, **options))

        async def arun(*args: Any, **kwargs: Any) -> Any:
            async def work(attempt: AsyncAttempt) -> Any:
                given = approval_in(attempt, args, kwargs)
                if not this.has_signed(attempt._state):
                    await attempt._engine.arun(attempt._job(this.sign))
                try:
                    with _checking(given, attempt), _ungrouping():
                        if given.id:
                            await attempt._engine.arun(attempt._job(given.take_up))
                        result: Any = call.amake(attempt) if call else function(*args, **kwargs)
                        return await attempt.finish(_storable(await result))
                except Pause as pause:
                    raise pause from _question(await attempt._engine.arun(attempt._job(given.ask)), pause)

            with _retry_rules(), _heartbeats(asyncio.get_running_loop()):
                task, step, options, call = step_for(this := _try(), args, kwargs)
                return _restored(await cast(AsyncLedger, ledger).run(task, step, work, **options))

        return cast(Callable[P, R], functools.wraps(function)(arun if is_async else run))

    return decorate


def _try() -> Try:
    """A standalone activity has no workflow, and is one of its own."""
    info = activity.info()
    workflow = f"{info.namespace}/{info.workflow_id}" if info.workflow_id else f"{info.namespace}:{info.activity_id}"
    return Try(workflow, f"{info.workflow_run_id}/{info.activity_id}", info.attempt > 1)


def _question(turn: str, pause: Pause) -> ApplicationError:
    """The id travels as the cause of the Pause, whose message and details are the activity's own."""
    question = ApplicationError(f"the ledger has stored this question as turn {turn}", turn, type=_QUESTION)
    question.__cause__ = pause.__cause__
    return question


@contextmanager
def _ungrouping() -> Iterator[None]:
    """A TaskGroup wraps its tasks' errors. Of only pauses and refusals, the first stands for all, as with `gather`."""
    try:
        yield
    except ExceptionGroup as group:
        first: BaseException | None
        first, others = group.split((Pause, LedgerError))
        if first is None or others is not None:
            raise
        while isinstance(first, ExceptionGroup):
            first = first.exceptions[0]
        raise first from first.__cause__


@contextmanager
def _checking(approval: Approval, attempt: BaseAttempt) -> Iterator[None]:
    """A try whose approval is out of date says so, whatever the activity has made of that refusal."""
    try:
        yield
    except (Stale, Unmet) as error:
        stale = attempt._state.stale or error
        if not (approval.id and isinstance(stale, Stale)):
            raise
        if approval.is_stated:
            raise ApplicationError(
                f"the approval is out of date: {stale}", stale.advice, type="Stale", non_retryable=True
            ) from stale
        raise ApplicationError(
            f"{_UNNAMED}. {stale}", stale.advice, type="ApprovalUnnamed", non_retryable=True
        ) from stale


def _rank(info: activity.Info, round: int) -> int:
    """Attempt numbers start again with a reset, a workflow's retry or continue-as-new. The server's time does not."""
    scheduled_ms = max(int(info.current_attempt_scheduled_time.timestamp() * 1000), 0)
    return scheduled_ms << 20 | min(round, 0x3FF) << 10 | min(info.attempt, 0x3FF)


@contextmanager
def _retry_rules() -> Iterator[None]:
    try:
        yield
    except TaskClosed as e:
        raise ApplicationError(str(e), type="TaskClosed", non_retryable=True) from e
    except Undone as e:
        raise ApplicationError(str(e), e.finish, type="Undone", non_retryable=True) from e
    except NotPerformed as e:
        if isinstance(e.__cause__, ApplicationError):  # The tool said whether and when to retry.
            raise e.__cause__ from None
        raise


@contextmanager
def _heartbeats(loop: asyncio.AbstractEventLoop | None) -> Iterator[None]:
    """Sends heartbeats while the activity waits for the ledger. `loop` is an async activity's.

    Each repeats the activity's own latest details, which an empty one would erase. Temporal has no public
    way to read those, so they are noted as they pass.
    """
    context, info = activity._Context.current(), activity.info()
    send, details = context.heartbeat, tuple(info.heartbeat_details)

    def noting(*latest: Any) -> None:
        nonlocal details
        details = latest
        if send is not None:
            send(*latest)

    def beat() -> None:
        if loop is None:
            noting(*details)
        else:  # A blocking tool of an async activity waits on another thread.
            loop.call_soon_threadsafe(lambda: noting(*details), context=contextvars.copy_context())

    timeout = info.heartbeat_timeout
    gap = min(timeout.total_seconds() / 4, _MAX_HEARTBEAT_GAP) if timeout else _MAX_HEARTBEAT_GAP
    context.heartbeat = noting
    mark = while_waiting.set(Pulse(gap, beat))
    try:
        yield
    finally:
        while_waiting.reset(mark)
        context.heartbeat = send


def _storable(result: Any) -> Any:
    """A result with classes of its own is stored as Temporal's converter writes it, which the workflow can read."""
    if _is_plain(result):
        return result
    try:
        (payload,) = activity.payload_converter().to_payloads([result])
    except (TypeError, ValueError, RuntimeError):  # The try must not fail for this after its bookings are made.
        return result
    if payload.metadata.get("encoding") == b"json/plain" and len(payload.metadata) == 1:
        with suppress(ValueError):  # It holds NaN or an infinity.
            encode(as_json := json.loads(payload.data))
            return as_json
    return {_PAYLOAD: payload.SerializeToString()}


def _is_plain(value: Any) -> bool:
    if type(value) is dict:
        return all(type(key) is str and _is_plain(part) for key, part in value.items())
    if type(value) is list:
        return all(map(_is_plain, value))
    return value is None or type(value) in (str, int, bool, bytes, Pending)


def _restored(stored: Any) -> Any:
    is_payload = isinstance(stored, dict) and stored.keys() == {_PAYLOAD}
    return RawValue(Payload.FromString(stored[_PAYLOAD])) if is_payload else stored
