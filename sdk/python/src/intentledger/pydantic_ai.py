"""Pydantic AI: one run of an agent is one attempt, and its tools are the effects."""

from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field, replace
from typing import Any

from pydantic import ValidationError
from pydantic_ai import AgentRunResult, DeferredToolRequests, DeferredToolResults, RunContext, ToolDefinition
from pydantic_ai.agent import AbstractAgent
from pydantic_ai.capabilities import AbstractCapability
from pydantic_ai.exceptions import ModelRetry, ToolFailed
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
from pydantic_ai.tools import ToolApproved

from ._adapter import calls
from ._adapter.calls import cancel_effect, keep_effect
from ._adapter.run import Conversation, Run, Waiting, run_step
from ._adapter.turns import Planned
from ._asyncio import AsyncLedger
from ._core.turn import Member
from ._protect import plan_of

__all__ = ["Run", "cancel_effect", "keep_effect", "run_agent"]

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

    async def work(conversation: Conversation, rest: dict[str, Any]) -> Run[AgentRunResult[Any]]:
        protection = _Protection(conversation, brief, _not_to_run(rest.get("deferred_tool_results")))
        rest["capabilities"] = [*(rest.get("capabilities") or ()), protection]
        ran = await agent.run(prompt, **rest)
        if not isinstance(ran.output, DeferredToolRequests):
            return Run(await conversation.finish(result(ran)), native=ran)
        unanswered = [protection.planned(call) for call in ran.output.approvals]
        await conversation.pause(_latest_calls(ran.all_messages()), unanswered)
        return Run(paused=True, native=ran)

    return await run_step(ledger, task, step, options, work)


def _not_to_run(answers: DeferredToolResults | None) -> set[str]:
    if answers is None:
        return set()
    denied = {
        call for call, said in answers.approvals.items() if said is not True and not isinstance(said, ToolApproved)
    }
    return denied | answers.calls.keys()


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
    not_to_run: set[str]
    """Calls of the resumed turn that were denied, or answered from outside."""
    tools: dict[str, Any] = field(default_factory=dict)
    turn: list[Planned] | None = None
    """Worked out at its first call, before any of the others has an answer."""

    async def before_run(self, ctx: RunContext[Any]) -> None:
        await self.conversation.start(_latest_calls(ctx.messages), brief=self.brief)

    async def before_model_request(
        self, ctx: RunContext[Any], request_context: ModelRequestContext
    ) -> ModelRequestContext:
        self.turn, self.not_to_run = None, set()
        if not self.conversation.briefing:
            return request_context
        return replace(request_context, messages=_briefed(request_context.messages, self.conversation.briefing))

    async def before_tool_validate(
        self, ctx: RunContext[Any], *, call: ToolCallPart, tool_def: ToolDefinition, args: Any
    ) -> Any:
        self.tools = (ctx.tool_manager.tools if ctx.tool_manager else None) or {}
        return args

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
            if plan_of(self.planned(call).function) is not None:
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
        notes = await calls.notes_on(attempt, running)
        if notes and isinstance(answer, ToolReturn):
            return replace(answer, return_value=calls.with_notes(answer.return_value, notes))
        return calls.with_notes(answer, notes)

    def _join(self, ctx: RunContext[Any], call: ToolCallPart) -> Member:
        if self.turn is None:
            asked, answered = _latest_turn(ctx.messages)
            over = answered | self.not_to_run
            self.turn = [self.planned(c) for c in asked if c.tool_call_id not in over and c.tool_name in self.tools]
        return self.conversation.join(call.tool_call_id, self.turn)

    def planned(self, call: ToolCallPart) -> Planned:
        tool: Any = self.tools.get(call.tool_name)
        return Planned(
            call.tool_call_id, _function_of(tool), lambda: tool.args_validator.validate_json(call.args_as_json_str())
        )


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
