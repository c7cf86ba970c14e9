"""How a question leaves an activity, and how its workflow reads it."""

from typing import Any

from temporalio.exceptions import ApplicationError

from .._core.approvals import PauseOfStep

_PAUSE, _QUESTION = "intentledger.Pause", "intentledger.Question"


class Pause(ApplicationError, PauseOfStep):
    """Raise this from an activity to wait for a person. A tool's `before` calls `attempt.ask` instead.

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


def question(turn: str, pause: Exception) -> ApplicationError:
    """The id travels as the cause of the Pause, whose message and details are the activity's own."""
    question = ApplicationError(f"the ledger has stored this question as turn {turn}", turn, type=_QUESTION)
    question.__cause__ = pause.__cause__
    return question
