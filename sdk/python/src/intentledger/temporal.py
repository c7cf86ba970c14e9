"""Temporal: one try of an activity is one attempt, and the tools that it calls are the effects."""

import functools
import inspect
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any, ParamSpec, TypeVar, cast

from temporalio import activity
from temporalio.exceptions import ApplicationError

from ._asyncio import AsyncLedger
from ._base import StepOptions
from ._blocking import Ledger
from ._input import whole
from ._protect import arguments_of, from_arguments
from .errors import TaskClosed

__all__ = ["Pause", "as_step", "is_pause"]

P = ParamSpec("P")
R = TypeVar("R")

_PAUSE = "intentledger.Pause"


class Pause(ApplicationError):
    """Raise this from an activity, outside any protected tool, to wait for a person.

    The step is released, and Temporal does not retry. The workflow waits for its signal, and then
    runs the activity again in the next `round`.
    """

    def __init__(self, message: str, *details: Any) -> None:
        super().__init__(message, *details, type=_PAUSE, non_retryable=True)


def is_pause(error: BaseException) -> bool:
    """Whether the ActivityError that a workflow caught is a Pause."""
    return isinstance(error.__cause__, ApplicationError) and error.__cause__.type == _PAUSE


@contextmanager
def _no_retry_if_closed() -> Iterator[None]:
    try:
        yield
    except TaskClosed as e:
        raise ApplicationError(str(e), type="TaskClosed", non_retryable=True) from e


def as_step(
    ledger: Ledger | AsyncLedger,
    *,
    task: str | Callable[..., str],
    step: str | Callable[..., str],
    round: int | Callable[..., int] = 0,
    lease: float = 5,
    patience: float = 60,
) -> Callable[[Callable[P, R]], Callable[P, R]]:
    """Runs each try of an activity as an attempt at a step. Put it below `@activity.defn`.

    `task`, `step` and `round` may be functions of any of the activity's arguments, which they ask for by
    name. Take the names from the business, never from a run or activity id.

    A try takes the step over at once, and Temporal's attempt number is its rank, so a late earlier try
    cannot take it back. That number starts again whenever the activity is scheduled anew, as after a Pause:
    pass a higher `round` then, which outranks all tries of earlier rounds.
    """

    def decorate(function: Callable[P, R]) -> Callable[P, R]:
        signature, is_async = inspect.signature(function), inspect.iscoroutinefunction(function)
        if is_async != isinstance(ledger, AsyncLedger):
            raise TypeError(f"{function.__name__} needs {'an AsyncLedger' if is_async else 'a Ledger'}")
        task_of, step_of = from_arguments("task", task, signature), from_arguments("step", step, signature)
        round_of = from_arguments("round", round, signature)

        def run(*args: Any, **kwargs: Any) -> Any:
            info, arguments = activity.info(), arguments_of(signature, args, kwargs)
            limit = info.start_to_close_timeout
            options = StepOptions(
                lease=lease,
                patience=patience,
                takeover=True,
                rank=whole("round", round_of(arguments), 32) << 32 | info.attempt,
                deadline=limit.total_seconds() if limit and limit.days < 30 else None,  # Unset can show as years.
            )
            work: Any = lambda _: function(*args, **kwargs)  # noqa: E731
            with _no_retry_if_closed():
                return ledger.run(task_of(arguments), step_of(arguments), work, **options)

        async def arun(*args: Any, **kwargs: Any) -> Any:
            with _no_retry_if_closed():
                return await run(*args, **kwargs)

        return cast(Callable[P, R], functools.wraps(function)(arun if is_async else run))

    return decorate
