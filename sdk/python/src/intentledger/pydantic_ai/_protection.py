"""The capability that briefs a run's model, and holds its tool calls to their turns.

An agent that a tool runs gets none of its caller's capabilities. So this also wraps `Agent.iter`, which every run
goes through, to add one there. Outside the tool calls of a protected run it is as it was.
"""

import inspect
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import wraps
from typing import Any

from pydantic import ValidationError
from pydantic_ai import Agent, AgentRunResult, ApprovalRequiredToolset, RunContext, ToolDefinition, WrapperToolset
from pydantic_ai.capabilities import AbstractCapability
from pydantic_ai.exceptions import ApprovalRequired, ModelRetry, ToolFailed
from pydantic_ai.messages import (
    ModelMessage,
    ModelRequest,
    ModelResponse,
    RetryPromptPart,
    ToolCallPart,
    ToolReturn,
    ToolReturnPart,
    UserPromptPart,
)
from pydantic_ai.models import ModelRequestContext
from pydantic_ai.result import StreamedRunResult

from .._adapter import calls, turns
from .._adapter.arguments import normalized
from .._adapter.run import Conversation, Waiting, odd_reason
from .._base import BaseAttempt
from .._core.turn import Member, Phase
from .._current import current_attempt
from .._protect import offered, plan_of

_TOOL_RETURN = "pydantic_ai.ToolReturn"  # The one key of a receipt that stands for one.


def _latest_turn(messages: Sequence[ModelMessage]) -> tuple[list[ToolCallPart], dict[str | None, bool]]:
    """The calls of the model's last message, and by id whether each that has an answer succeeded."""
    answers: dict[str | None, bool] = {}
    for message in reversed(messages):
        if isinstance(message, ModelResponse):
            return message.tool_calls, answers
        for part in message.parts:
            if isinstance(part, ToolReturnPart | RetryPromptPart):
                answers[part.tool_call_id] = isinstance(part, ToolReturnPart) and part.outcome == "success"
    return [], answers


def waiting_calls(messages: Sequence[ModelMessage]) -> Waiting:
    return [(call.tool_call_id, call.tool_name, call.args_as_json_str()) for call in _latest_turn(messages)[0]]


def odd_ending(messages: Sequence[ModelMessage]) -> str | None:
    """How the model's last answer ended, unless that was normal. Some models give no reason."""
    last = next((message for message in reversed(messages) if isinstance(message, ModelResponse)), None)
    if last is None:
        return None
    # A provider's reason that the framework does not know shows only in the details.
    given = last.finish_reason or (last.provider_details or {}).get("finish_reason")
    if reason := odd_reason([given or (None if last.parts else "empty")]):
        return reason
    return None if last.state == "complete" else last.state


@dataclass
class Protection(AbstractCapability[Any]):
    attempt: BaseAttempt
    conversation: Conversation | None = None
    """None for a sub-agent."""
    brief: bool = False
    rejected: Sequence[str] = ()
    """The ids of the resumed calls that a person has said no to."""
    overrides: dict[str, Any] = field(default_factory=dict)
    """By a resumed call's id, any arguments that came with its yes."""
    stream: StreamedRunResult[Any, Any] | None = None
    """Set once `run_stream` has reached its last message, whose calls run before any hook or history shows it."""
    ended_on_a_preamble: bool = False
    """That message called tools, whose answers the model never saw."""
    _turns: turns.Turns = field(init=False)
    _tools: dict[str, Any] = field(default_factory=dict)
    _message: list[ToolCallPart] | None = None
    """The calls of the model's latest message, if it came in this run."""
    _asked_the_model: bool = False
    _approved: set[str] = field(default_factory=set)
    """The calls of the turn that have been approved. All are validated before any runs, so the rest were denied."""
    _malformed: set[str] = field(default_factory=set)
    _must_replan: bool = False
    _context: Any = None
    """The run's latest, for the tools that take one."""

    def __post_init__(self) -> None:
        self._turns = turns.Turns(self.attempt)

    async def before_run(self, ctx: RunContext[Any]) -> None:
        if self.conversation is not None:
            await self.conversation.start(waiting_calls(ctx.messages), self.rejected, brief=self.brief)

    async def after_run(self, ctx: RunContext[Any], *, result: AgentRunResult[Any]) -> AgentRunResult[Any]:
        self._turns.close()
        if odd_ending(result.all_messages()):
            turns.sub_agent_cut_off(self.attempt._state, self._turns.parent)
        return result

    async def before_model_request(
        self, ctx: RunContext[Any], request_context: ModelRequestContext
    ) -> ModelRequestContext:
        self._turns.close()
        self._tools, self._context, self._asked_the_model = _tools_of(ctx), ctx, True
        self._message, self._approved, self._malformed = None, set(), set()
        if self.conversation is None or not (briefing := self.conversation.briefing(self._schemas)):
            return request_context
        return replace(request_context, messages=_briefed(request_context.messages, briefing))

    async def after_model_request(
        self, ctx: RunContext[Any], *, request_context: ModelRequestContext, response: ModelResponse
    ) -> ModelResponse:
        self._see(response)
        return response

    def end_stream(self, response: ModelResponse) -> None:
        self._see(response)
        self._turns.close()
        tools = [self._tools.get(call.tool_name) for call in response.tool_calls]
        self.ended_on_a_preamble = bool(tools) and not any(tool and tool.tool_def.kind == "output" for tool in tools)

    def _see(self, response: ModelResponse) -> None:
        if self._message is None and self._asked_the_model:
            self._message, self._must_replan = response.tool_calls, False
            self._turns.open([self._as_first_asked(call) for call in response.tool_calls])

    async def wrap_tool_validate(
        self,
        ctx: RunContext[Any],
        *,
        call: ToolCallPart,
        tool_def: ToolDefinition,
        args: Any,
        handler: Callable[[Any], Awaitable[dict[str, Any]]],
    ) -> dict[str, Any]:
        self._tools, self._context = _tools_of(ctx), ctx
        if ctx.tool_call_approved:  # On a resume, or by a handler within this run.
            self._approved.add(call.tool_call_id)
            self._must_replan = True
        try:
            return await handler(args)
        except ApprovalRequired as pause:  # From its `args_validator`.
            turns.end(self.attempt._state, self._join(ctx, call), pause=pause)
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
        if tool_def.kind != "output":
            self._malformed.add(call.tool_call_id)
            turns.end(self.attempt._state, self._join(ctx, call), failed=True)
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
        member = self._join(ctx, call)
        try:
            with calls.running(self.attempt, member, (ApprovalRequired,), _to_receipt, _from_receipt) as running:
                answer = await handler(args)
        except Exception as error:
            if not calls.is_for_the_model(error):
                raise
            advice = calls.refusal(running, error, self._schemas)
            # A ModelRetry would use up the tool's retries, and the second refusal would end the run.
            notes = await calls.notes_on(self.attempt, running, self._schemas)
            raise ToolFailed(calls.with_notes(advice, notes)) from error
        notes = await calls.notes_on(self.attempt, running, self._schemas)
        if notes and isinstance(answer, ToolReturn):
            return replace(answer, return_value=calls.with_notes(answer.return_value, notes))
        return calls.with_notes(answer, notes)

    def _join(self, ctx: RunContext[Any], call: ToolCallPart) -> Member:
        if self.stream is not None:
            self._see(self.stream.response)
        if self._must_replan or self._turns.current is None:
            self._replan(ctx)
        return self._turns.join(self.planned(call))

    def _replan(self, ctx: RunContext[Any]) -> None:
        """Opens the rest of a turn that has waited for its approvals."""
        asked, answers = _latest_turn(ctx.messages) if self._message is None else (self._message, {})
        for member in [] if self._turns.current is None else self._turns.current.members:
            if member.phase is Phase.ENDED and (member.failed or member.pause is None):
                answers[member.id] = not member.failed
        answers |= dict.fromkeys(self._malformed, False)
        self._must_replan = False
        turn = self._turns.open([self._as_resumed(call, answers) for call in asked], resumed=True)
        if self.conversation is not None and not self._asked_the_model:
            self.conversation.carry_on(turn)

    def _schemas(self) -> list[dict[str, Any]]:
        protected = (tool for tool in self._tools.values() if plan_of(_function_of(tool)))
        return [tool.tool_def.parameters_json_schema.get("properties", {}) for tool in protected]

    def _as_first_asked(self, call: ToolCallPart) -> turns.Planned:
        planned, tool = self.planned(call), self._tools.get(call.tool_name)
        if tool is None:
            return planned._replace(refused=True)
        if tool.tool_def.kind == "unapproved":
            return planned._replace(pause=ApprovalRequired())
        return planned._replace(answered=tool.tool_def.kind != "function")

    def _as_resumed(self, call: ToolCallPart, answers: dict[str | None, bool]) -> turns.Planned:
        planned = self.planned(call)
        if call.tool_call_id in answers:
            return planned._replace(answered=True, refused=not answers[call.tool_call_id])
        if not self._approved:
            return self._as_first_asked(call)
        if call.tool_name in self._tools and self._tools[call.tool_name].tool_def.kind == "external":
            return planned._replace(answered=True)
        return planned._replace(refused=call.tool_call_id not in self._approved, edited=self._edited(call))

    def _edited(self, call: ToolCallPart) -> str:
        """Empty if a form has sent the arguments back as they were, respelt, or with their defaults filled in."""
        if (given := self.overrides.get(call.tool_call_id)) is None:
            return ""
        asked, answered = self.planned(call), self.planned(replace(call, args=given))
        with suppress(ValidationError, AttributeError):  # The framework refuses such a call.
            then, now = asked.arguments(), answered.arguments()
            differs = any(then.get(name) != now.get(name) for name in now if not isinstance(now[name], RunContext))
            return answered.written if differs and normalized(asked.written) != normalized(answered.written) else ""
        return ""

    def planned(self, call: ToolCallPart) -> turns.Planned:
        tool: Any = self._tools.get(call.tool_name)
        function, written = _function_of(tool), call.args_as_json_str()

        def arguments() -> Any:
            own = tool.args_validator.validate_json(written)
            if _schema_of(tool).takes_ctx:
                context = replace(self._context, tool_call_id=call.tool_call_id, tool_name=call.tool_name)
                own[next(iter(inspect.signature(_schema_of(tool).function).parameters))] = context
            return own

        # The framework validates every call before it runs any, but a toolset may ask for an approval later.
        return turns.Planned(call.tool_call_id, call.tool_name, function, arguments, written, _may_ask(tool))


def _may_ask(tool: Any) -> bool:
    toolset = getattr(tool, "source_toolset", None)
    while isinstance(toolset, WrapperToolset):
        if isinstance(toolset, ApprovalRequiredToolset):
            return True
        toolset = toolset.wrapped
    return hasattr(tool, "source_tool") and _may_ask(tool.source_tool)


def _tools_of(ctx: RunContext[Any]) -> dict[str, Any]:
    tools = (ctx.tool_manager.tools if ctx.tool_manager else None) or {}
    offered({name: _function_of(tool) for name, tool in tools.items()})
    return tools


def _function_of(tool: Any) -> object:
    return getattr(_schema_of(tool), "function", None)


def _schema_of(tool: Any) -> Any:
    """Pydantic AI has no public way from a run's tool to its function."""
    while hasattr(tool, "source_tool"):
        tool = tool.source_tool
    return getattr(getattr(tool, "call_func", None), "__self__", None)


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


_iter = Agent.iter


@wraps(_iter)
def _iter_with_turns(agent: Agent[Any, Any], *args: Any, **options: Any) -> Any:
    attempt, given = current_attempt(), options.get("capabilities") or ()
    is_sub_agent = attempt is not None and turns.enclosing_call(attempt) is not None
    if attempt is not None and is_sub_agent and not any(isinstance(capability, Protection) for capability in given):
        options["capabilities"] = [*given, Protection(attempt)]
    return _iter(agent, *args, **options)


Agent.iter = _iter_with_turns  # type: ignore[method-assign, assignment]
