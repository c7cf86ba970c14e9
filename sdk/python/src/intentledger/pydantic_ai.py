"""Pydantic AI: one run of an agent is one attempt, and its tools are the effects."""

from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from contextlib import asynccontextmanager
from dataclasses import dataclass, field, replace
from typing import Any

from pydantic import ValidationError
from pydantic_ai import AgentRun, AgentRunResult, DeferredToolRequests, RunContext, ToolDefinition
from pydantic_ai.agent import AbstractAgent
from pydantic_ai.capabilities import AbstractCapability
from pydantic_ai.exceptions import ApprovalRequired, ModelRetry, ToolFailed
from pydantic_ai.messages import (
    ModelMessage,
    ModelRequest,
    ModelResponse,
    ToolCallPart,
    ToolReturn,
    UserContent,
    UserPromptPart,
)
from pydantic_ai.models import ModelRequestContext
from pydantic_ai.result import StreamedRunResult

from ._adapter import calls
from ._adapter.calls import cancel_effect, keep_effect
from ._adapter.run import Conversation, Run, Waiting, conversing, framework_options
from ._adapter.turns import Planned
from ._asyncio import AsyncLedger
from ._core.turn import Member, withheld
from .errors import Finished, Invalid

__all__ = ["Run", "cancel_effect", "iter_agent", "keep_effect", "run_agent", "stream_agent"]

_TOOL_RETURN = "pydantic_ai.ToolReturn"  # The one key of a receipt that stands for one.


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
    If the output is DeferredToolRequests, the step is released. If a protected call was left undone and
    nothing has filled its slot since, it is released and this raises Unmet.
    """
    async with conversing(ledger, task, step, options) as conversation:
        if isinstance(conversation, Finished):
            return Run(conversation.result)
        protection = _Protection(conversation, brief)
        ran = await agent.run(prompt, **protection.added_to(options))
        run = Run(native=ran)
        await protection.end(run, ran.output, ran.all_messages(), lambda: result(ran))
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
        protection = _Protection(conversation, brief)
        async with agent.run_stream(prompt, **protection.added_to(options)) as stream:
            protection.stream = stream
            run = Run(native=stream)
            yield run
            output = await stream.get_output()
            protection.see(stream.response)
        await protection.end(run, output, stream.all_messages(), lambda: output)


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
        protection = _Protection(conversation, brief)
        async with agent.iter(prompt, **protection.added_to(options)) as nodes:
            run = Run(native=nodes)
            yield run
        ran = nodes.result
        if ran is None:
            raise Invalid(
                f"the block of iter_agent was left before the run had ended, so {task}/{step} is not finished"
            )
        await protection.end(run, ran.output, ran.all_messages(), lambda: ran.output)


def _latest_turn(messages: Sequence[ModelMessage]) -> tuple[list[ToolCallPart], set[str | None]]:
    """The calls of the model's last message, and the ids of those that have an answer."""
    answered: set[str | None] = set()
    for message in reversed(messages):
        if isinstance(message, ModelResponse):
            return message.tool_calls, answered
        answered.update(getattr(part, "tool_call_id", None) for part in message.parts)
    return [], answered


def _latest_calls(messages: Sequence[ModelMessage]) -> Waiting:
    return [(call.tool_call_id, call.tool_name, call.args_as_json_str()) for call in _latest_turn(messages)[0]]


@dataclass
class _Protection(AbstractCapability[Any]):
    conversation: Conversation
    brief: bool
    approved: set[str] = field(default_factory=set)
    """The calls of the turn that have been approved. All are validated before any runs, so the rest were denied."""
    made: set[str] = field(default_factory=set)
    """Those that have returned. The messages show that only once the turn is over."""
    stream: StreamedRunResult[Any, Any] | None = None
    """Set once `run_stream` has reached its last message, whose calls run before any hook or history shows it."""
    message_seen: bool = True
    """The conversation has been told of the calls of the model's latest message."""
    tools: dict[str, Any] = field(default_factory=dict)
    turn: list[Planned] | None = None
    """Worked out at its first call, before any of the others has an answer."""

    def added_to(self, options: Mapping[str, Any]) -> dict[str, Any]:
        return framework_options(options) | {"capabilities": [*(options.get("capabilities") or ()), self]}

    async def end(self, run: Run[Any], output: Any, messages: list[ModelMessage], result: Callable[[], Any]) -> None:
        if isinstance(output, DeferredToolRequests):
            await self.conversation.pause(_latest_calls(messages), [self.planned(call) for call in output.approvals])
            run.paused = True
        else:
            run.result = await self.conversation.finish(result())

    async def before_run(self, ctx: RunContext[Any]) -> None:
        await self.conversation.start(_latest_calls(ctx.messages), brief=self.brief)

    async def before_model_request(
        self, ctx: RunContext[Any], request_context: ModelRequestContext
    ) -> ModelRequestContext:
        self.turn, self.approved, self.made = None, set(), set()
        self.tools, self.message_seen = _tools_of(ctx), False
        if not self.conversation.briefing:
            return request_context
        return replace(request_context, messages=_briefed(request_context.messages, self.conversation.briefing))

    async def after_model_request(
        self, ctx: RunContext[Any], *, request_context: ModelRequestContext, response: ModelResponse
    ) -> ModelResponse:
        self.see(response)
        return response

    def see(self, response: ModelResponse) -> None:
        if not self.message_seen:
            self.message_seen = True
            self.conversation.new_turn([self.planned(call) for call in response.tool_calls])

    async def wrap_tool_validate(
        self,
        ctx: RunContext[Any],
        *,
        call: ToolCallPart,
        tool_def: ToolDefinition,
        args: Any,
        handler: Callable[[Any], Awaitable[dict[str, Any]]],
    ) -> dict[str, Any]:
        self.tools = _tools_of(ctx)
        if ctx.tool_call_approved:
            self.approved.add(call.tool_call_id)
            self.turn = None  # A handler may have approved it within this run.
        try:
            return await handler(args)
        except ApprovalRequired:  # From its `args_validator`. The turn must hear of that.
            with calls.running(self.conversation.attempt, self._join(ctx, call)):
                raise

    async def on_tool_validate_error(
        self,
        ctx: RunContext[Any],
        *,
        call: ToolCallPart,
        tool_def: ToolDefinition,
        args: Any,
        error: ValidationError | ModelRetry,
    ) -> dict[str, Any]:
        attempt = self.conversation.attempt
        with calls.running(attempt, self._join(ctx, call)):
            if self.planned(call).claims:
                await attempt._engine.arun(attempt._turned_down_job(None, calls.misfit(call.tool_name)))
        raise error

    async def wrap_tool_execute(
        self,
        ctx: RunContext[Any],
        *,
        call: ToolCallPart,
        tool_def: ToolDefinition,
        args: dict[str, Any],
        handler: Callable[[dict[str, Any]], Awaitable[Any]],
    ) -> Any:
        attempt = self.conversation.attempt
        try:
            with calls.running(attempt, self._join(ctx, call), _to_receipt, _from_receipt) as running:
                answer = await handler(args)
        except calls.FOR_THE_MODEL as error:
            advice = calls.refusal(running, error)
            # A ModelRetry would use up the tool's retries, and the second refusal would end the run.
            raise ToolFailed(calls.with_notes(advice, await calls.notes_on(attempt, running))) from error
        self.made.add(call.tool_call_id)
        notes = await calls.notes_on(attempt, running)
        if notes and isinstance(answer, ToolReturn):
            return replace(answer, return_value=calls.with_notes(answer.return_value, notes))
        return calls.with_notes(answer, notes)

    def _join(self, ctx: RunContext[Any], call: ToolCallPart) -> Member:
        if self.turn is None:
            if self.stream is not None:
                self.see(self.stream.response)
            asked, answered = _latest_turn(ctx.messages if self.stream is None else [self.stream.response])
            over = answered | self.made
            rest = [c for c in asked if c.tool_call_id not in over and c.tool_name in self.tools]
            self.turn = [self.planned(c)._replace(blocked=self._why_blocked(c)) for c in rest]
        return self.conversation.join(call.tool_call_id, self.turn)

    def _why_blocked(self, call: ToolCallPart) -> Exception | None:
        if self.approved:
            return None if call.tool_call_id in self.approved else withheld()
        return ApprovalRequired() if self.tools[call.tool_name].tool_def.kind == "unapproved" else None

    def planned(self, call: ToolCallPart) -> Planned:
        tool: Any = self.tools.get(call.tool_name)
        return Planned(
            call.tool_call_id, _function_of(tool), lambda: tool.args_validator.validate_json(call.args_as_json_str())
        )


def _tools_of(ctx: RunContext[Any]) -> dict[str, Any]:
    return (ctx.tool_manager.tools if ctx.tool_manager else None) or {}


def _function_of(tool: Any) -> object:
    """Pydantic AI has no public way from a run's tool to its function."""
    while hasattr(tool, "source_tool"):
        tool = tool.source_tool
    schema = getattr(getattr(tool, "call_func", None), "__self__", None)
    return getattr(schema, "function", None)


def _briefed(messages: Sequence[ModelMessage], briefing: str) -> list[ModelMessage]:
    """It goes before the user's latest words, and not among the instructions, since it quotes providers."""
    requests = [(i, message) for i, message in enumerate(messages) if isinstance(message, ModelRequest)]
    prompts = [(i, m, at) for i, m in requests for at, part in enumerate(m.parts) if isinstance(part, UserPromptPart)]
    index, request, at = prompts[-1] if prompts else (*requests[0], len(requests[0][1].parts))
    parts = [*request.parts[:at], UserPromptPart(briefing), *request.parts[at:]]
    return [*messages[:index], replace(request, parts=parts), *messages[index + 1 :]]


def _to_receipt(returned: Any) -> Any:
    if not isinstance(returned, ToolReturn):
        return returned
    return {_TOOL_RETURN: {name: getattr(returned, name) for name in ("return_value", "content", "metadata", "tools")}}


def _from_receipt(receipt: Any, _plan: object) -> Any:
    is_tool_return = isinstance(receipt, dict) and receipt.keys() == {_TOOL_RETURN}
    return ToolReturn(**receipt[_TOOL_RETURN]) if is_tool_return else receipt
