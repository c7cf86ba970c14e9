"""Wraps an agent's function tools."""

import copy
from collections.abc import Callable, Sequence
from typing import Any, cast

from agents import (
    FunctionTool,
    RunContextWrapper,
    Tool,
    ToolGuardrailFunctionOutput,
    ToolInputGuardrail,
    ToolInputGuardrailData,
    function_tool,
)
from agents.function_schema import function_schema
from agents.tool import (
    _FailureHandlingFunctionToolInvoker,
    maybe_invoke_function_tool_failure_error_function,
    set_function_tool_failure_error_function,
)
from agents.tool_context import ToolContext
from agents.util._approvals import evaluate_needs_approval_setting

from .._adapter import calls, turns
from .._core.turn import Member
from .._protect import offered
from .._signals import is_signal
from .._tool_call import tool_call
from ..errors import LedgerError
from ._turns import Protection, agent_run, protection, schemas_of


def agent_tools(tools: Sequence[Tool | Callable[..., Any]]) -> list[Tool]:
    """For `Agent(tools=...)`: copies that give the model a refusal's advice. Plain functions become function tools.

    They send a turn's protected calls whole or not at all, and such a turn pauses whole if one call needs approval.
    """
    wrapped = [_wrapped(function_tool(tool) if callable(tool) else tool) for tool in tools]
    functions = [tool for tool in wrapped if isinstance(tool, FunctionTool)]
    offered({tool.name: cast(_Invoker, tool.on_invoke_tool).function for tool in functions})
    if any(tool.needs_approval for tool in functions):
        for tool in functions:
            _pause_with_its_turn(tool)
    return wrapped


def _wrapped(tool: Tool) -> Tool:
    if not isinstance(tool, FunctionTool):
        return tool
    wrapped, invoker = copy.copy(tool), tool.on_invoke_tool
    wrapped.on_invoke_tool = _Invoker(invoker.original if isinstance(invoker, _Invoker) else tool)
    if tool.tool_input_guardrails:
        wrapped.tool_input_guardrails = [_heard(guardrail) for guardrail in tool.tool_input_guardrails]
    return wrapped


def _join(ctx: ToolContext[Any]) -> tuple[Protection, Member]:
    if (current := protection.get(None)) is None:
        raise LedgerError("the tools of agent_tools need run_agent in place of Runner.run")
    return current, agent_run.get().join(ctx)


def _heard(guardrail: ToolInputGuardrail[Any]) -> ToolInputGuardrail[Any]:
    """The same guardrail, whose rejection stops the call's turn. The tool itself never hears of one."""

    async def run(data: ToolInputGuardrailData) -> ToolGuardrailFunctionOutput:
        current, member = _join(data.context)
        allowed = False
        try:
            verdict = await guardrail.run(data)
            allowed = verdict.behavior["type"] == "allow"
            return verdict
        finally:
            if not allowed:
                turns.end(current.conversation.attempt._state, member, failed=True)

    return ToolInputGuardrail(run, guardrail.get_name())


def _pause_with_its_turn(tool: FunctionTool) -> None:
    """Otherwise a charge would go while its booking awaits an approval that may be denied."""
    own = tool.needs_approval

    async def needs_approval(context: RunContextWrapper[Any], arguments: dict[str, Any], call_id: str) -> bool:
        run = agent_run.get(None)
        if run is not None and run.awaits_approval:
            return True
        return await evaluate_needs_approval_setting(own, context, arguments, call_id)

    if own is not True:
        tool.needs_approval = needs_approval
        cast(_Invoker, tool.on_invoke_tool).has_policy = callable(own)


class _Invoker(_FailureHandlingFunctionToolInvoker):
    """Only for an invoker of this class does the framework make sure that a `needs_approval` function is shown
    the arguments that the tool will get. With a plain function here, a coerced one could slip past it.
    """

    def __init__(self, tool: FunctionTool) -> None:
        self.original = tool
        self._inner = set_function_tool_failure_error_function(copy.copy(tool), self._failed)
        self.function: Any = getattr(tool, "__wrapped__", None)
        self.has_policy = True
        """False if its `needs_approval` is only ours, which reads no arguments and so need not stop a coerced one."""
        self._schema: Any = None

    def __agents_bind_function_tool__(self, function_tool: FunctionTool) -> "_Invoker":
        return self

    def _get_wrapped_callable(self) -> object:
        return self.original.__wrapped__

    def prepare_arguments(self, input: str, tool_name: str) -> Any:
        invoker = self._inner.on_invoke_tool
        prepares = self.has_policy and isinstance(invoker, _FailureHandlingFunctionToolInvoker)
        return invoker.prepare_arguments(input, tool_name) if prepares else None  # type: ignore[attr-defined]

    def arguments(self, text: str, context: RunContextWrapper[Any]) -> dict[str, Any]:
        schema = self._schema = self._schema or function_schema(self.function, strict_json_schema=False)
        injected = {next(iter(schema.signature.parameters)): context} if schema.takes_context else {}
        return dict(schema.params_pydantic_model.model_validate_json(text or "{}")) | injected

    async def __call__(self, ctx: ToolContext[Any], input: str) -> Any:
        current, member = _join(ctx)
        attempt = current.conversation.attempt
        try:
            with calls.running(attempt, member) as call:
                answer = await self._inner.on_invoke_tool(ctx, input)
        except Exception as error:
            if not calls.is_for_the_model(error):
                current.failure = error if _is_for_the_caller(error) else current.failure
                raise
            answer = calls.refusal(call, error, schemas_of(ctx.agent))
        return calls.with_notes(answer, await calls.notes_on(attempt, call, schemas_of(ctx.agent)))

    async def _failed(self, ctx: RunContextWrapper[Any], error: Exception) -> Any:
        """By default the framework turns every exception into "An error occurred"."""
        if _is_for_the_caller(error):
            raise error
        call = tool_call.get()
        turns.end(call.attempt, call.member, failed=True)
        return await maybe_invoke_function_tool_failure_error_function(
            function_tool=self.original, context=ctx, error=error
        )


def _is_for_the_caller(error: Exception) -> bool:
    return isinstance(error, LedgerError) or is_signal(error)
