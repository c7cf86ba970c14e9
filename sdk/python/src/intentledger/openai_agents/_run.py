"""Runs an agent as an attempt."""

import inspect
from collections.abc import Callable, Sequence
from dataclasses import replace
from typing import Any

from agents import Agent, RunConfig, Runner, RunResult, RunResultStreaming, RunState, StreamEvent, TResponseInputItem
from agents.items import ToolApprovalItem
from agents.run_config import CallModelData, ModelInputData
from openai.types.responses import ResponseFunctionToolCall

from .._adapter.run import Conversation, Run, Waiting, conversing, cut_off, framework_options
from .._asyncio import AsyncLedger
from ..errors import Finished
from ._turns import Protection, as_config, calls_of, last_calls, planned_for, protection, rejected_in, schemas_of

Input = str | list[TResponseInputItem] | RunState[Any]
Result = RunResult | RunResultStreaming


async def run_agent(
    ledger: AsyncLedger,
    agent: Agent[Any],
    input: Input,
    *,
    task: str,
    step: str,
    result: Callable[[Result], Any] = lambda ran: ran.final_output,
    on_event: Callable[[StreamEvent], object] | None = None,
    brief: bool = True,
    **options: Any,
) -> Run[Result]:
    """`Runner.run` as one attempt at a step, unless the step is done. It takes the options of both.

    Take `task` and `step` from the business, never from a trace or conversation id: a retry must use the same.
    With `on_event`, which may be async, the run is streamed. If it pauses, the step is released. If a protected
    call failed and was not made good, or the model was cut off, it is released and this raises Unmet.
    """
    async with conversing(ledger, task, step, options) as conversation:
        if isinstance(conversation, Finished):
            return Run(conversation.result)
        if isinstance(input, RunState):
            await conversation.start(
                _waiting(last_calls(input), input.get_interruptions()), rejected_in(input), brief=brief
            )
        else:
            await conversation.start([], [], brief=brief)
        rest = framework_options(options)
        if conversation.briefing(list):
            rest["run_config"] = _briefed(rest.get("run_config"), conversation)
        current = Protection(conversation)
        ran = await _run(current, agent, input, on_event, rest)
        if ran.interruptions or ran.checkpoint_reason is not None:
            calls = calls_of(ran.raw_responses[-1]) if ran.raw_responses else []
            waiting = [
                planned_for(item.agent, item.raw_item, ran.context_wrapper)
                for item in ran.interruptions
                if isinstance(item.raw_item, ResponseFunctionToolCall)
            ]
            await conversation.pause(_waiting(calls, ran.interruptions), waiting, current.bystanders)
            return Run(paused=True, native=ran)
        if current.cut_off:
            cut_off(conversation.attempt, current.cut_off, result(ran))
        return Run(await conversation.finish(result(ran)), native=ran)


async def _run(
    run: Protection,
    agent: Agent[Any],
    input: Input,
    on_event: Callable[[StreamEvent], object] | None,
    options: dict[str, Any],
) -> Result:
    mark = protection.set(run)
    try:
        if on_event is None:
            return await Runner.run(agent, input, **options)
        return await _drained(Runner.run_streamed(agent, input, **options), on_event)
    except Exception:
        if run.failure is None:
            raise
    finally:
        protection.reset(mark)
    raise run.failure


async def _drained(stream: RunResultStreaming, on_event: Callable[[StreamEvent], object]) -> RunResultStreaming:
    try:
        async for event in stream.stream_events():
            await _awaited(on_event(event))
    except BaseException:
        stream.cancel()  # Its task would go on calling the model after the step is released.
        raise
    return stream


async def _awaited(value: Any) -> Any:
    return await value if inspect.isawaitable(value) else value


def _waiting(calls: Sequence[ResponseFunctionToolCall], asked: Sequence[ToolApprovalItem]) -> Waiting:
    """A sub-agent may pause many times within one call, so what it asks is part of the pause."""
    own = [(call.call_id, call.name, call.arguments) for call in calls]
    ids = {call.call_id for call in calls}
    return own + [
        (item.call_id or "", item.name or "", item.arguments or "") for item in asked if item.call_id not in ids
    ]


def _briefed(given: RunConfig | dict[str, Any] | None, conversation: Conversation) -> RunConfig:
    """It goes before the user's latest words, and not among the instructions, since it quotes providers."""
    config = as_config(given)
    own_filter = config.call_model_input_filter

    async def with_briefing(data: CallModelData[Any]) -> ModelInputData:
        sent: ModelInputData = await _awaited(own_filter(data)) if own_filter else data.model_data
        briefing = conversation.briefing(schemas_of(data.agent))
        at = max((i for i, item in enumerate(sent.input) if item.get("role") == "user"), default=0)
        return replace(sent, input=[*sent.input[:at], {"role": "user", "content": briefing}, *sent.input[at:]])

    return replace(config, call_model_input_filter=with_briefing)
