"""Wraps an agent's function tools. All that leans on the framework's private parts is here."""

import copy
from collections.abc import Callable, Sequence
from contextvars import ContextVar
from typing import Any, cast

from agents import FunctionTool, ModelBehaviorError, RunContextWrapper, Tool, function_tool
from agents.function_schema import function_schema
from agents.tool import (
    _FailureHandlingFunctionToolInvoker,
    maybe_invoke_function_tool_failure_error_function,
    set_function_tool_failure_error_function,
)
from agents.tool_context import ToolContext
from agents.util._approvals import evaluate_function_tool_approval, evaluate_needs_approval_setting
from openai.types.responses import ResponseFunctionToolCall

from .._adapter import calls
from .._adapter.run import Conversation
from .._adapter.turns import Planned
from .._core.turn import Member, withheld
from .._protect import plan_of
from .._signals import is_signal
from .._tool_call import tool_call
from ..errors import LedgerError


class Asked:
    """A call in a message of the model."""

    def __init__(self, agent: object, call: ResponseFunctionToolCall) -> None:
        tools = (tool for tool in getattr(agent, "tools", ()) if isinstance(tool, FunctionTool))
        name = f"{call.namespace}.{call.name}" if call.namespace else call.name
        self._call = call
        self._tool: Any = next((tool for tool in tools if tool.qualified_name == name), None)

    def planned(self) -> Planned:
        invoker: Any = getattr(self._tool, "on_invoke_tool", None)
        function = invoker.function if isinstance(invoker, _Invoker) else None
        return Planned(self._call.call_id, function, lambda: invoker.arguments(self._call.arguments))

    async def approval(self, context: RunContextWrapper[Any], *, was_requested: bool) -> bool | None:
        """Whether the framework will run it. None if a person must say."""
        call = self._call
        said = context.is_tool_approved(call.name, call.call_id)
        if said is not None or was_requested:
            return said
        policy = await evaluate_function_tool_approval(self._tool, context, call.arguments, call.call_id)
        return True if policy.outcome == "invoke" else None


class RunInProgress:
    def __init__(self, conversation: Conversation, resumed: Sequence[Asked]) -> None:
        self.conversation = conversation
        self.failure: Exception | None = None
        """What ended the run from within a tool. The framework would hand it on as a UserError."""
        self.awaits_approval = False
        """A protected call of the turn does, so the others wait with it."""
        self._resumed = resumed
        self._turn: list[Planned] | None = None

    async def new_turn(self, context: RunContextWrapper[Any], asked: Sequence[Asked]) -> None:
        self.conversation.new_turn(await self._plan(context, asked, resumed=False))

    async def join(self, ctx: ToolContext[Any]) -> Member:
        turn = await self._plan(ctx, self._resumed, resumed=True) if self._turn is None else self._turn
        return self.conversation.join(ctx.tool_call_id, turn)

    async def _plan(self, context: RunContextWrapper[Any], asked: Sequence[Asked], *, resumed: bool) -> list[Planned]:
        self.awaits_approval = False  # Each tool must give its own answer below.
        turn, approvals = [call.planned() for call in asked], {}
        if sum(call.claims for call in turn) > 1:
            protected = ((plan.id, call) for plan, call in zip(turn, asked, strict=True) if plan.claims)
            approvals = {id: await call.approval(context, was_requested=resumed) for id, call in protected}
        self.awaits_approval = None in approvals.values()
        self._turn = [call if approvals.get(call.id, True) else call._replace(blocked=withheld()) for call in turn]
        return self._turn


current_run: ContextVar[RunInProgress] = ContextVar("intentledger.openai_agents")


def agent_tools(tools: Sequence[Tool | Callable[..., Any]]) -> list[Tool]:
    """For `Agent(tools=...)`: copies that give the model a refusal's advice. Plain functions become function tools.

    Of the protected calls of one turn, they send none if one would be refused, and all pause if one needs approval.
    """
    wrapped = [_wrapped(function_tool(tool) if callable(tool) else tool) for tool in tools]
    protected = [tool for tool in wrapped if isinstance(tool, FunctionTool) and _is_protected(tool)]
    if any(tool.needs_approval for tool in protected):
        for tool in protected:
            _pause_with_its_turn(tool)
    return wrapped


def _wrapped(tool: Tool) -> Tool:
    if not isinstance(tool, FunctionTool):
        return tool
    wrapped, invoker = copy.copy(tool), tool.on_invoke_tool
    wrapped.on_invoke_tool = _Invoker(invoker.original if isinstance(invoker, _Invoker) else tool)
    return wrapped


def _is_protected(tool: FunctionTool) -> bool:
    return isinstance(tool.on_invoke_tool, _Invoker) and plan_of(tool.on_invoke_tool.function) is not None


def _pause_with_its_turn(tool: FunctionTool) -> None:
    """Otherwise a charge would go while its booking awaits an approval that may be denied."""
    own = tool.needs_approval

    async def needs_approval(context: RunContextWrapper[Any], arguments: dict[str, Any], call_id: str) -> bool:
        run = current_run.get(None)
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

    def arguments(self, text: str) -> dict[str, Any]:
        self._schema = self._schema or function_schema(self.function, strict_json_schema=False).params_pydantic_model
        return dict(self._schema.model_validate_json(text or "{}"))

    async def __call__(self, ctx: ToolContext[Any], input: str) -> Any:
        if (run := current_run.get(None)) is None:
            raise LedgerError("the tools of agent_tools need run_agent in place of Runner.run")
        attempt = run.conversation.attempt
        try:
            with calls.running(attempt, await run.join(ctx)) as call:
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
            await attempt._engine.arun(attempt._turned_down_job(None, calls.misfit(self.original.name)))
        return await maybe_invoke_function_tool_failure_error_function(
            function_tool=self.original, context=ctx, error=error
        )


def _is_for_the_caller(error: Exception) -> bool:
    return isinstance(error, LedgerError) or is_signal(error)
