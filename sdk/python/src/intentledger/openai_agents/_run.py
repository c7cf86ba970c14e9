"""Runs an agent as an attempt."""

import inspect
from collections.abc import Callable, Sequence
from dataclasses import replace
from typing import Any

from agents import (
    Agent,
    ModelResponse,
    RunConfig,
    RunContextWrapper,
    RunHooks,
    Runner,
    RunResult,
    RunResultStreaming,
    RunState,
    StreamEvent,
    ToolApprovalItem,
    TResponseInputItem,
)
from agents.run_config import CallModelData, ModelInputData
from openai.types.responses import ResponseFunctionToolCall

from .._adapter.run import Run, Waiting, conversing, framework_options
from .._asyncio import AsyncLedger
from ..errors import Finished
from ._tools import Asked, RunInProgress, current_run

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
    call was left undone and nothing has filled its slot since, it is released and this raises Unmet.
    """
    async with conversing(ledger, task, step, options) as conversation:
        if isinstance(conversation, Finished):
            return Run(conversation.result)
        resumed = input.get_interruptions() if isinstance(input, RunState) else []
        await conversation.start(_waiting(resumed), brief=brief)
        run, rest = RunInProgress(conversation, _asked(resumed)), framework_options(options)
        rest["hooks"] = _Hooks(run, rest.get("hooks"))
        if conversation.briefing:
            rest["run_config"] = _briefed(rest.get("run_config"), conversation.briefing)
        ran = await _run(run, agent, input, on_event, rest)
        if not ran.interruptions and ran.checkpoint_reason is None:
            return Run(await conversation.finish(result(ran)), native=ran)
        await conversation.pause(_waiting(ran.interruptions), [call.planned() for call in _asked(ran.interruptions)])
        return Run(paused=True, native=ran)


async def _run(
    run: RunInProgress,
    agent: Agent[Any],
    input: Input,
    on_event: Callable[[StreamEvent], object] | None,
    options: dict[str, Any],
) -> Result:
    mark = current_run.set(run)
    try:
        if on_event is None:
            return await Runner.run(agent, input, **options)
        return await _drained(Runner.run_streamed(agent, input, **options), on_event)
    except Exception:
        if run.failure is None:
            raise
    finally:
        current_run.reset(mark)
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


def _waiting(approvals: Sequence[ToolApprovalItem]) -> Waiting:
    return [(item.call_id or "", item.name or "", item.arguments or "") for item in approvals]


def _asked(approvals: Sequence[ToolApprovalItem]) -> list[Asked]:
    return [Asked(i.agent, i.raw_item) for i in approvals if isinstance(i.raw_item, ResponseFunctionToolCall)]


class _Hooks(RunHooks[Any]):
    """Learns each turn's calls before any of them starts, and passes every hook on to the caller's own."""

    def __init__(self, run: RunInProgress, own: RunHooks[Any] | None) -> None:
        self._run, self._own = run, own or RunHooks()
        for name in dir(RunHooks):
            if name.startswith("on_") and name not in vars(_Hooks):
                setattr(self, name, getattr(self._own, name))

    async def on_llm_end(self, context: RunContextWrapper[Any], agent: Agent[Any], response: ModelResponse) -> None:
        calls = (item for item in response.output if isinstance(item, ResponseFunctionToolCall))
        await self._run.new_turn(context, [Asked(agent, call) for call in calls])
        await self._own.on_llm_end(context, agent, response)


def _briefed(given: RunConfig | dict[str, Any] | None, briefing: str) -> RunConfig:
    """It goes before the user's latest words, and not among the instructions, since it quotes providers."""
    config = given if isinstance(given, RunConfig) else RunConfig(**(given or {}))
    own_filter = config.call_model_input_filter

    async def with_briefing(data: CallModelData[Any]) -> ModelInputData:
        sent: ModelInputData = await _awaited(own_filter(data)) if own_filter else data.model_data
        at = max((i for i, item in enumerate(sent.input) if item.get("role") == "user"), default=0)
        return replace(sent, input=[*sent.input[:at], {"role": "user", "content": briefing}, *sent.input[at:]])

    return replace(config, call_model_input_filter=with_briefing)
