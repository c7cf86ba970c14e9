"""One tool call of a model, from its start to what the model is told of it."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any

from .._base import BaseAttempt
from .._blocking import Attempt
from .._core import task as tasks
from .._core.turn import Member
from .._engine import Job, Work
from .._model import Claim, Performed
from .._tool_call import ToolCall, tool_call
from .._values import encode
from ..errors import Invalid, NotFound, Refused, Unfounded, describe

FOR_THE_MODEL = (Refused, Invalid, NotFound)
"""Being fenced, or losing the cluster, is nothing that a model can mend, so that ends the run."""


def keep_effect(token: str, needs: list[str] | None = None) -> str:
    """Keep a booking or other action that an earlier run made, given its token.

    If something that it was for has gone, give as `needs` the tokens of what it is for now.
    """
    claim = Attempt.current().keep(token, needs=needs)
    if (call := tool_call.get(None)) is not None:
        call.effects.append(Performed(claim, existed=True))
    return f"Kept: {describe(claim)}"


def cancel_effect(token: str) -> str:
    """Cancel a booking or other action of this task, given its token."""
    return f"No longer stands: {describe(Attempt.current().cancel(token))}"


@contextmanager
def running(
    attempt: BaseAttempt,
    member: Member,
    to_receipt: Callable[[Any], Any] = lambda value: value,
    from_receipt: Callable[[Any, object], Any] = lambda receipt, _: receipt,
) -> Iterator[ToolCall]:
    attempt._state.required.by_adapter = True
    call = ToolCall(attempt._state, member, to_receipt, from_receipt)
    mark = tool_call.set(call)
    try:
        yield call
    except Exception as error:
        member.error = error
        if member.protected and not member.asked:  # Such as a toolset that asks for an approval.
            member.failure = member.failure or error
        raise
    finally:
        member.ended = True
        tool_call.reset(mark)


def misfit(tool: str) -> Invalid:
    """A framework answers by itself when the arguments do not fit the schema, and the tool never hears of it."""
    return Invalid(f"the arguments of {tool} do not fit its schema")


def refusal(call: ToolCall, error: Exception) -> str:
    call.effects.clear()  # The model does not hear of them.
    if isinstance(error, Refused) and (error.cancelled or error.standing):
        call.cancelled = True
    return error.advice if isinstance(error, Refused) else f"Not done: {error}"


def unfounded_job(attempt: BaseAttempt) -> Work[list[Claim]]:
    """The finish would be refused over these when the model can no longer act, so it hears of them now."""

    async def read(job: Job) -> list[Claim]:
        task = await job.scope.wait(tasks.get_task(attempt._state.cluster, attempt.task))
        return [c for c in task.open if c.unfounded and c.state == "committed"]

    return read


def notes(effects: list[Performed], unfounded: list[Claim]) -> list[str]:
    """What the model must hear beside a tool's own answer."""
    lines = [
        f"Your request was not carried out, because this already stands: {describe(e.claim)}"
        for e in effects
        if e.differs
    ]
    if any(e.pending for e in effects):
        lines.append("The provider has yet to confirm this. Do not repeat it, and do not call it done.")
    if unfounded:
        lines.append(Unfounded("", unfounded).advice)
    return lines


async def notes_on(attempt: BaseAttempt, call: ToolCall) -> list[str]:
    unfounded = await attempt._engine.arun(unfounded_job(attempt)) if call.may_have_ended_a_base() else []
    return notes(call.effects, unfounded)


def with_notes(answer: Any, lines: list[str]) -> Any:
    if not lines:
        return answer
    if not isinstance(answer, str):
        with suppress(TypeError, ValueError):
            answer = encode(answer).decode()
    return "\n".join([str(answer), *lines])
