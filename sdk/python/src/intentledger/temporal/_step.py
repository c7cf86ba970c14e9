"""Runs each try of an activity as an attempt."""

import asyncio
import contextvars
import functools
import inspect
import math
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from datetime import timedelta
from typing import Any, ParamSpec, TypeVar, cast

from temporalio import activity
from temporalio.exceptions import ApplicationError

from .._adapter.approval import Approval
from .._adapter.holder import Try
from .._asyncio import AsyncAttempt, AsyncLedger
from .._base import BaseAttempt, StepOptions
from .._blocking import Attempt, Ledger
from .._engine import Pulse, while_waiting
from .._input import whole
from .._model import Intent
from .._one_call import OneCall, comparing, one_call_of, one_call_plan_of
from .._protect import arguments_of, from_arguments, plan_of
from ..errors import (
    Conflict,
    Denied,
    Differs,
    Invalid,
    LedgerError,
    NotPerformed,
    Paused,
    ProviderDown,
    Stale,
    TaskClosed,
    Undone,
    Unmet,
)
from . import _results
from ._pause import Pause, question

P = ParamSpec("P")
R = TypeVar("R")

_NAME_IT = "Pass it approval_for(the Pause), and name that argument with as_step(approval=...)"
_MAX_HEARTBEAT_GAP = 0.5  # A cancellation reaches a waiting thread only this often.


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
    Temporal does not retry Invalid, Denied, TaskClosed, a conflicting `step_input`, or Undone, whose one detail is the
    number that `reopen` takes. The result is stored through the worker's payload codec, if it has one.
    """

    def decorate(function: Callable[P, R]) -> Callable[P, R]:
        signature, is_async = inspect.signature(function), inspect.iscoroutinefunction(function)
        if is_async != isinstance(ledger, AsyncLedger):
            raise TypeError(f"{function.__name__} needs {'an AsyncLedger' if is_async else 'a Ledger'}")
        if step_input is None and plan_of(function) is not None and one_call_plan_of(function) is None:
            raise TypeError(
                f"{function.__name__} wraps a protected tool, so a finished step cannot compare its call. "
                "Put as_step directly above protect, or give it a step_input that says what the job is"
            )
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
                deadline=None if not limit else limit.total_seconds() if limit.days < 30 else math.inf,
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
            if call is None:
                return task, step, comparing(options, function, task, step, args, kwargs), None
            return task, step, call.joined_to(options), call

        def approval_in(attempt: BaseAttempt, args: Any, kwargs: Any) -> Approval:
            attempt._state.calls.by_adapter = True
            stated = approval_of(arguments_of(signature, args, kwargs))
            if not isinstance(stated, str | None):
                raise Invalid(f"approval must give what approval_for gave, or None, not {stated!r}")
            return Approval(attempt._state, _try().workflow, None if approval is None else stated or "")

        def run(*args: Any, **kwargs: Any) -> Any:
            def work(attempt: Attempt) -> Any:
                begun.append(attempt)
                given = approval_in(attempt, args, kwargs)
                if not this.has_signed(attempt._state):
                    attempt._engine.run(attempt._job(this.sign))
                try:
                    with _checking(given, attempt), _ungrouping():
                        if given.id:
                            attempt._engine.run(attempt._job(given.take_up))
                        result = call.make(attempt) if call else function(*args, **kwargs)
                        return attempt.finish(_results.storable(result))
                except Pause as pause:
                    raise pause from question(attempt._engine.run(attempt._job(given.ask)), pause)

            with _retry_rules() as begun, _heartbeats(None):
                task, step, options, call = step_for(this := _try(), args, kwargs)
                return _results.restored(cast(Ledger, ledger).run(task, step, work, **options))

        async def arun(*args: Any, **kwargs: Any) -> Any:
            async def work(attempt: AsyncAttempt) -> Any:
                begun.append(attempt)
                given = approval_in(attempt, args, kwargs)
                if not this.has_signed(attempt._state):
                    await attempt._engine.arun(attempt._job(this.sign))
                try:
                    with _checking(given, attempt), _ungrouping():
                        if given.id:
                            await attempt._engine.arun(attempt._job(given.take_up))
                        result: Any = call.amake(attempt) if call else function(*args, **kwargs)
                        return await attempt.finish(await _results.astorable(await result))
                except Pause as pause:
                    raise pause from question(await attempt._engine.arun(attempt._job(given.ask)), pause)

            with _retry_rules() as begun, _heartbeats(asyncio.get_running_loop()):
                task, step, options, call = step_for(this := _try(), args, kwargs)
                return await _results.arestored(await cast(AsyncLedger, ledger).run(task, step, work, **options))

        wrapper = functools.wraps(function)(arun if is_async else run)
        setattr(wrapper, _results.IS_STEP, True)
        return cast(Callable[P, R], wrapper)

    return decorate


def _try() -> Try:
    """A standalone activity has no workflow, and is one of its own."""
    info = activity.info()
    workflow = f"{info.namespace}/{info.workflow_id}" if info.workflow_id else f"{info.namespace}:{info.activity_id}"
    return Try(workflow, f"{info.workflow_run_id}/{info.activity_id}", info.attempt > 1)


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
    """A try whose approval is out of date or unnamed says so, whatever the activity has made of that refusal."""
    try:
        yield
    except Paused as asked:
        if approval.is_stated:
            raise
        why = "a guard has asked a question, and the activity has no way to bring its answer"
        raise ApplicationError(f"{why}. {_NAME_IT}", type="ApprovalUnnamed", non_retryable=True) from asked
    except (Stale, Unmet) as error:
        stale = attempt._state.stale or error
        if not (approval.id and isinstance(stale, Stale)):
            raise
        if approval.is_stated:
            raise ApplicationError(
                f"the approval is out of date: {stale}", stale.advice, type="Stale", non_retryable=True
            ) from stale
        why = "an approval of this step is out of date, and the activity does not say which one it brings"
        raise ApplicationError(
            f"{why}. {_NAME_IT}. {stale}", stale.advice, type="ApprovalUnnamed", non_retryable=True
        ) from stale


def _rank(info: activity.Info, round: int) -> int:
    """Attempt numbers start again with a reset, a workflow's retry or continue-as-new. The server's time does not."""
    scheduled_ms = max(int(info.current_attempt_scheduled_time.timestamp() * 1000), 0)
    return scheduled_ms << 20 | min(round, 0x3FF) << 10 | min(info.attempt, 0x3FF)


@contextmanager
def _retry_rules() -> Iterator[list[BaseAttempt]]:
    """Ends the retries at what no retry can change. The block adds its attempt to the list, once that has begun."""
    begun: list[BaseAttempt] = []
    try:
        yield begun
    except Paused as asked:
        raise Pause(asked.key) from question(asked.approval, asked)
    except (TaskClosed, Invalid, Denied, Conflict, Differs) as e:
        if begun and isinstance(e, Conflict | Differs):  # It is a call's, and a retry may choose otherwise.
            raise
        raise ApplicationError(str(e), type=type(e).__name__, non_retryable=True) from e
    except Undone as e:
        raise ApplicationError(str(e), e.finish, type="Undone", non_retryable=True) from e
    except ProviderDown as e:
        raise ApplicationError(str(e), type="ProviderDown", next_retry_delay=timedelta(seconds=e.retry_after)) from e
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
