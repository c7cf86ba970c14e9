"""One tool call of a model, from its start to what the model is told of it."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any

from .._base import BaseAttempt
from .._core import task as tasks
from .._core.turn import Member
from .._engine import Job, Work
from .._model import Claim, Performed
from .._tool_call import ToolCall, tool_call
from .._values import encode
from ..errors import Busy, Invalid, NotFound, Refused, Undone, Unfounded
from . import turns
from .arguments import Schemas, with_arguments


def is_for_the_model(error: BaseException | None) -> bool:
    """A model cannot mend being fenced, a lost cluster, a later request, or its own program. Those end the run."""
    if isinstance(error, Refused):
        return error._is_for_the_model and not isinstance(error, Undone | Busy)
    # A model may make up a token. A provider, a budget or an account that is not set is for a person to open.
    return isinstance(error, Invalid) or (isinstance(error, NotFound) and str(error).startswith("token "))


@contextmanager
def running(
    attempt: BaseAttempt,
    member: Member,
    pauses: tuple[type[BaseException], ...] = (),
    to_receipt: Callable[[Any], Any] = lambda value: value,
    from_receipt: Callable[[Any, object], Any] = lambda receipt, _: receipt,
) -> Iterator[ToolCall]:
    """Goes around the framework's call of a tool. `pauses` are the exceptions by which it waits for a person."""
    call = ToolCall(attempt._state, member, to_receipt, from_receipt)
    mark = tool_call.set(call)
    try:
        yield call
    except pauses as pause:
        turns.end(attempt._state, member, pause=pause)
        raise
    except BaseException:  # A timeout comes as a cancellation.
        turns.end(attempt._state, member, failed=True)
        raise
    else:
        turns.end(attempt._state, member)
    finally:
        tool_call.reset(mark)


def refusal(call: ToolCall, error: Exception, schemas: Schemas) -> str:
    call.effects.clear()  # The model does not hear of them.
    if not isinstance(error, Refused):
        return f"Not done: {error}"
    if error.cancelled or error.standing:
        call.cancelled = True
    return with_arguments(error.advice, [*error.claims, *error.standing, *error.cancelled], schemas)


def unfounded_job(attempt: BaseAttempt) -> Work[list[Claim]]:
    """The finish would be refused over these when the model can no longer act, so it hears of them now."""

    async def read(job: Job) -> list[Claim]:
        task = await job.scope.wait(tasks.get_task(attempt._state.cluster, attempt.task))
        return [c for c in task.open if c.unfounded and c.state == "committed"]

    return read


def notes(effects: list[Performed], unfounded: list[Claim], schemas: Schemas) -> list[str]:
    """What the model must hear beside a tool's own answer."""
    lines = [with_arguments(effect.advice, [effect.claim], schemas) for effect in effects if effect.differs]
    if any(effect.pending for effect in effects):
        lines.append("The provider has yet to confirm this. Do not repeat it, and do not call it done.")
    if unfounded:
        lines.append(Unfounded("", unfounded).advice)
    return lines


async def notes_on(attempt: BaseAttempt, call: ToolCall, schemas: Schemas) -> list[str]:
    unfounded = await attempt._engine.arun(unfounded_job(attempt)) if call.may_have_ended_a_base() else []
    return notes(call.effects, unfounded, schemas)


def with_notes(answer: Any, lines: list[str]) -> Any:
    if not lines:
        return answer
    if not isinstance(answer, str):
        with suppress(TypeError, ValueError):
            answer = encode(answer).decode()
    return "\n".join([str(answer), *lines])
