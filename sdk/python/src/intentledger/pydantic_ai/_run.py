"""Runs an agent as an attempt."""

from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from contextlib import asynccontextmanager
from typing import Any

from pydantic_ai import AgentRun, AgentRunResult, DeferredToolRequests, ToolDenied
from pydantic_ai.agent import AbstractAgent
from pydantic_ai.messages import ModelMessage, UserContent
from pydantic_ai.result import StreamedRunResult

from .._adapter.run import Conversation, Run, conversing, cut_off, framework_options
from .._asyncio import AsyncLedger
from ..errors import Finished, Invalid
from ._protection import Protection, odd_ending, waiting_calls


async def run_agent(
    ledger: AsyncLedger,
    agent: AbstractAgent[Any, Any],
    prompt: str | Sequence[UserContent] | None = None,
    *,
    task: str,
    step: str,
    result: Callable[[AgentRunResult[Any]], Any] = lambda ran: ran.output,
    brief: bool = True,
    **options: Any,
) -> Run[AgentRunResult[Any]]:
    """`agent.run` as one attempt at a step, unless the step is done. It takes the options of both.

    Take `task` and `step` from the business, never from a run or conversation id: a retry must use the same.
    If the output is DeferredToolRequests, the step is released. If a protected call failed and was not
    made good, or the model was cut off, it is released and this raises Unmet.
    """
    async with conversing(ledger, task, step, options) as conversation:
        if isinstance(conversation, Finished):
            return Run(conversation.result)
        protection = _protection(conversation, brief, options)
        ran = await agent.run(prompt, **_with(protection, options))
        run = Run(native=ran)
        await _end(protection, run, ran.output, ran.all_messages(), lambda: result(ran))
        return run


@asynccontextmanager
async def stream_agent(
    ledger: AsyncLedger,
    agent: AbstractAgent[Any, Any],
    prompt: str | Sequence[UserContent] | None = None,
    *,
    task: str,
    step: str,
    brief: bool = True,
    **options: Any,
) -> AsyncIterator[Run[StreamedRunResult[Any, Any]]]:
    """`run_agent` for `agent.run_stream`. Within the block, `native` is the stream, or None if the step was done.

    The step is finished or released as the block ends, which first reads the rest of the stream.
    Only then are `result` and `paused` set.
    """
    async with conversing(ledger, task, step, options) as conversation:
        if isinstance(conversation, Finished):
            yield Run(conversation.result)
            return
        protection = _protection(conversation, brief, options)
        async with agent.run_stream(prompt, **_with(protection, options)) as stream:
            protection.stream = stream
            run = Run(native=stream)
            yield run
            output = await stream.get_output()
            protection.end_stream(stream.response)
        if protection.ended_on_a_preamble and not isinstance(output, DeferredToolRequests):
            cut_off(
                conversation.attempt,
                "run_stream ended at the words before the model's tool calls; iter_agent goes on",
                output,
            )
        if isinstance(output, DeferredToolRequests) and stream._stream_response is not None:
            output = stream._stream_response._cached_output  # What `get_output` copies.
        await _end(protection, run, output, stream.all_messages(), lambda: output)


@asynccontextmanager
async def iter_agent(
    ledger: AsyncLedger,
    agent: AbstractAgent[Any, Any],
    prompt: str | Sequence[UserContent] | None = None,
    *,
    task: str,
    step: str,
    brief: bool = True,
    **options: Any,
) -> AsyncIterator[Run[AgentRun[Any, Any]]]:
    """`stream_agent` for `agent.iter`. A block that is left before the run's end releases the step and raises."""
    async with conversing(ledger, task, step, options) as conversation:
        if isinstance(conversation, Finished):
            yield Run(conversation.result)
            return
        protection = _protection(conversation, brief, options)
        async with agent.iter(prompt, **_with(protection, options)) as nodes:
            run = Run(native=nodes)
            yield run
        ran = nodes.result
        if ran is None and conversation.attempt._state.observed:
            return
        if ran is None:
            raise Invalid(
                f"the block of iter_agent was left before the run had ended, so {task}/{step} is not finished"
            )
        await _end(protection, run, ran.output, ran.all_messages(), lambda: ran.output)


def _protection(conversation: Conversation, brief: bool, options: Mapping[str, Any]) -> Protection:
    answers = getattr(options.get("deferred_tool_results"), "approvals", {})
    rejected = [call_id for call_id, answer in answers.items() if answer is False or isinstance(answer, ToolDenied)]
    overrides = {call_id: getattr(answer, "override_args", None) for call_id, answer in answers.items()}
    return Protection(conversation.attempt, conversation, brief, rejected, overrides)


def _with(protection: Protection, options: Mapping[str, Any]) -> dict[str, Any]:
    return framework_options(options) | {"capabilities": [*(options.get("capabilities") or ()), protection]}


def _renew_ids(conversation: Conversation, asked: DeferredToolRequests, messages: list[ModelMessage]) -> None:
    """Changes them in the run's own output and last turn, which are what its caller saves."""
    start = max(i for i, message in enumerate(messages) if message.kind == "response")
    parts: list[Any] = [part for message in messages[start:] for part in message.parts]
    for part in [*parts, *asked.approvals, *asked.calls]:
        if hasattr(part, "tool_call_id"):
            part.tool_call_id = conversation.unused_id(part.tool_call_id)
    asked.metadata = {conversation.unused_id(call_id): data for call_id, data in asked.metadata.items()}


async def _end(
    protection: Protection, run: Run[Any], output: Any, messages: list[ModelMessage], result: Callable[[], Any]
) -> None:
    conversation = protection.conversation
    assert conversation is not None
    if isinstance(output, DeferredToolRequests):
        _renew_ids(conversation, output, messages)
        await conversation.pause(waiting_calls(messages), [protection.planned(call) for call in output.approvals])
        run.paused = True
        return
    if reason := odd_ending(messages):
        cut_off(conversation.attempt, f"the model's last answer ended as {reason!r}", result())
    run.result = await conversation.finish(result())
