"""Wraps an agent's function tools. All that leans on the framework's private parts is here."""

import copy
from collections.abc import Callable, Sequence
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any

from agents import FunctionTool, ModelBehaviorError, RunContextWrapper, Tool, ToolApprovalItem, function_tool
from agents.function_schema import function_schema
from agents.tool import (
    _FailureHandlingFunctionToolInvoker,
    maybe_invoke_function_tool_failure_error_function,
    set_function_tool_failure_error_function,
)
from agents.tool_context import ToolContext
from openai.types.responses import ResponseFunctionToolCall

from .._adapter import calls
from .._adapter.run import Conversation
from .._adapter.turns import Planned
from .._core.turn import Member
from .._protect import plan_of
from .._signals import is_signal
from .._tool_call import tool_call
from ..errors import LedgerError


@dataclass
class RunInProgress:
    conversation: Conversation
    turn: list[Planned] = field(default_factory=list)
    resumed: Sequence[ToolApprovalItem] = ()
    """What the turn waited for, if the run has resumed in it."""
    failure: Exception | None = None
    """What ended the run from within a tool. The framework would hand it on as a UserError."""

    def join(self, ctx: ToolContext[Any]) -> Member:
        # A call that was rejected, or still waits, does not run now, and must not count against the others.
        idle = {i.call_id for i in self.resumed if not ctx.is_tool_approved(i.name or "", i.call_id or "")}
        return self.conversation.join(ctx.tool_call_id, [call for call in self.turn if call.id not in idle])


current_run: ContextVar[RunInProgress] = ContextVar("intentledger.openai_agents")


def agent_tools(tools: Sequence[Tool | Callable[..., Any]]) -> list[Tool]:
    """For `Agent(tools=...)`: copies that give the model a refusal's advice. Plain functions become function tools.

    Of the protected calls of one turn, they send none if one would be refused.
    """
    return [_wrapped(function_tool(tool) if callable(tool) else tool) for tool in tools]


def _wrapped(tool: Tool) -> Tool:
    if not isinstance(tool, FunctionTool) or isinstance(tool.on_invoke_tool, _Invoker):
        return tool
    wrapped = copy.copy(tool)
    wrapped.on_invoke_tool = _Invoker(tool)
    return wrapped


def planned(agent: object, call: ResponseFunctionToolCall) -> Planned:
    tools = (tool for tool in getattr(agent, "tools", ()) if isinstance(tool, FunctionTool))
    name = f"{call.namespace}.{call.name}" if call.namespace else call.name
    invoker: Any = next((tool.on_invoke_tool for tool in tools if tool.qualified_name == name), None)
    function = invoker.function if isinstance(invoker, _Invoker) else None
    return Planned(call.call_id, function, lambda: invoker.arguments(call.arguments))


class _Invoker(_FailureHandlingFunctionToolInvoker):
    """Only for an invoker of this class does the framework make sure that a `needs_approval` function is shown
    the arguments that the tool will get. With a plain function here, a coerced one could slip past it.
    """

    def __init__(self, tool: FunctionTool) -> None:
        self._original = tool
        self._inner = set_function_tool_failure_error_function(copy.copy(tool), self._failed)
        self.function: Any = getattr(tool, "__wrapped__", None)
        self._schema: Any = None

    def __agents_bind_function_tool__(self, function_tool: FunctionTool) -> "_Invoker":
        return self

    def _get_wrapped_callable(self) -> object:
        return self._original.__wrapped__

    def prepare_arguments(self, input: str, tool_name: str) -> Any:
        invoker = self._inner.on_invoke_tool
        prepares = isinstance(invoker, _FailureHandlingFunctionToolInvoker)
        return invoker.prepare_arguments(input, tool_name) if prepares else None  # type: ignore[attr-defined]

    def arguments(self, text: str) -> dict[str, Any]:
        self._schema = self._schema or function_schema(self.function, strict_json_schema=False).params_pydantic_model
        return dict(self._schema.model_validate_json(text or "{}"))

    async def __call__(self, ctx: ToolContext[Any], input: str) -> Any:
        if (run := current_run.get(None)) is None:
            raise LedgerError("the tools of agent_tools need run_agent in place of Runner.run")
        attempt = run.conversation.attempt
        try:
            with calls.running(attempt, run.join(ctx)) as call:
                answer = await self._inner.on_invoke_tool(ctx, input)
        except calls.FOR_THE_MODEL as error:
            answer = calls.refusal(call, error)
        except Exception as error:
            if _is_for_the_caller(error):
                run.failure = error
            raise
        return calls.with_notes(answer, await calls.notes_on(attempt, call))

    async def _failed(self, ctx: RunContextWrapper[Any], error: Exception) -> Any:
        """By default the framework turns every exception into "An error occurred"."""
        if _is_for_the_caller(error):
            raise error
        member, attempt = tool_call.get().member, current_run.get().conversation.attempt
        ran = member.asked or member.failure is not None
        if isinstance(error, ModelBehaviorError) and not ran and plan_of(self.function) is not None:
            await attempt._engine.arun(attempt._turned_down_job(None, calls.misfit(self._original.name)))
        return await maybe_invoke_function_tool_failure_error_function(
            function_tool=self._original, context=ctx, error=error
        )


def _is_for_the_caller(error: Exception) -> bool:
    return isinstance(error, LedgerError) or is_signal(error)
