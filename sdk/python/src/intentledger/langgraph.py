"""LangGraph: one invocation of a graph is one attempt, and its tools are the effects."""

from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from typing import Any, Unpack
from weakref import WeakKeyDictionary

from langchain_core.messages import ToolMessage
from langchain_core.runnables import Runnable, RunnableConfig
from langchain_core.tools import BaseTool, tool
from langgraph.errors import GraphBubbleUp
from langgraph.prebuilt import ToolNode
from langgraph.prebuilt.tool_node import ToolCallRequest
from langgraph.types import Interrupt

from ._asyncio import AsyncAttempt, AsyncLedger
from ._base import BaseAttempt, StepOptions
from ._blocking import Attempt, Ledger
from ._model import Performed
from ._protect import observe, observer
from .errors import Finished, Invalid, NotFound, NotPerformed, Refused, describe

__all__ = ["Run", "arun_graph", "cancel_effect", "keep_effect", "run_graph", "tool_node"]

_TOKENS = "intentledger_tokens"  # In a ToolMessage's response_metadata.
_FOR_THE_MODEL = (Refused, Invalid, NotFound)


@dataclass(frozen=True)
class Run:
    """How an invocation ended: with the step's result, or paused."""

    result: Any = None
    interrupts: Sequence[Interrupt] = ()
    """If there are any, the step was released. Run it again with a Command(resume=...)."""


def _last_message(state: Any) -> Any:
    return state["messages"][-1].content


def run_graph(
    ledger: Ledger,
    graph: Runnable[Any, Any],
    input: Any,
    config: RunnableConfig | None = None,
    *,
    task: str,
    step: str,
    result: Callable[[Any], Any] = _last_message,
    **options: Unpack[StepOptions],
) -> Run:
    """Invokes a graph as one attempt at a step, unless the step is done.

    `result` takes the step's result from the final state. Take `task` and `step` from the business,
    never from a thread, run or tool-call id: a retry must use the same.
    """
    try:
        attempt = ledger.begin(task, step, **options)
    except Finished as done:
        return Run(done.result)
    with attempt:
        state = graph.invoke(input, config)
        if interrupts := state.get("__interrupt__"):
            return Run(interrupts=interrupts)
        _keep_known(attempt, state)
        return Run(attempt.finish(result(state)))


async def arun_graph(
    ledger: AsyncLedger,
    graph: Runnable[Any, Any],
    input: Any,
    config: RunnableConfig | None = None,
    *,
    task: str,
    step: str,
    result: Callable[[Any], Any] = _last_message,
    **options: Unpack[StepOptions],
) -> Run:
    """`run_graph` for asyncio."""
    try:
        attempt = await ledger.begin(task, step, **options)
    except Finished as done:
        return Run(done.result)
    async with attempt:
        state = await graph.ainvoke(input, config)
        if interrupts := state.get("__interrupt__"):
            return Run(interrupts=interrupts)
        await _akeep_known(attempt, state)
        return Run(await attempt.finish(result(state)))


def tool_node(tools: Sequence[BaseTool | Callable[..., Any]], *, name: str = "tools") -> ToolNode:
    """A ToolNode that gives the model a refusal's advice, and records which effects it has been told of.

    Being fenced, or losing the cluster, is nothing that a model can mend, so that ends the invocation.
    """
    return ToolNode(tools, name=name, wrap_tool_call=_wrap, awrap_tool_call=_awrap)


@tool
def keep_effect(token: str) -> str:
    """Keep a booking or other action that an earlier run made, given its token."""
    claim = Attempt.current().keep(token)
    observe(Performed(claim, existed=True))
    return f"Kept: {describe(claim)}"


@tool
def cancel_effect(token: str) -> str:
    """Cancel a booking or other action of this task, given its token."""
    return f"No longer stands: {describe(Attempt.current().cancel(token))}"


def _wrap(request: ToolCallRequest, execute: Callable[[ToolCallRequest], Any]) -> Any:
    try:
        _keep_known(Attempt.current(), request.state)
        with _observed() as effects:
            return _marked(execute(request), effects)
    except _FOR_THE_MODEL as e:
        return _refusal(request, e)


async def _awrap(request: ToolCallRequest, execute: Callable[[ToolCallRequest], Awaitable[Any]]) -> Any:
    try:
        await _akeep_known(AsyncAttempt.current(), request.state)
        with _observed() as effects:
            return _marked(await execute(request), effects)
    except _FOR_THE_MODEL as e:
        return _refusal(request, e)


@contextmanager
def _observed() -> Iterator[list[Performed]]:
    effects: list[Performed] = []
    mark = observer.set(effects.append)
    try:
        yield effects
    finally:
        observer.reset(mark)


def _marked(output: Any, effects: list[Performed]) -> Any:
    update = getattr(output, "update", None)  # A tool may return a Command that holds its message.
    for message in [output] if isinstance(output, ToolMessage) else _messages(update):
        if effects and isinstance(message, ToolMessage):
            message.response_metadata[_TOKENS] = [e.claim.token for e in effects]
            for kept in (e.claim for e in effects if e.differs):
                note = f"Your request was not carried out, because this already stands: {describe(kept)}"
                content = message.content
                message.content = f"{content}\n{note}" if isinstance(content, str) else [*content, note]
    return output


def _refusal(request: ToolCallRequest, error: Exception) -> ToolMessage:
    if isinstance(error.__cause__, GraphBubbleUp):  # An interrupt() inside the call still pauses the graph.
        raise error.__cause__
    text = error.advice if isinstance(error, Refused) else f"Not done: {error}"
    return ToolMessage(text, name=request.tool_call["name"], tool_call_id=request.tool_call["id"], status="error")


def _messages(state: Any) -> Sequence[Any]:
    if isinstance(state, list):
        return state
    return state.get("messages", ()) if isinstance(state, Mapping) else getattr(state, "messages", ())


_kept: WeakKeyDictionary[object, set[str]] = WeakKeyDictionary()


def _known(attempt: BaseAttempt, state: Any) -> Iterator[str]:
    """The inherited effects that are in the conversation, and that this attempt has yet to keep.

    A graph that resumes from a checkpoint does not call those tools again. The drift guard is for effects
    that the model may have forgotten, and these it can see.
    """
    if attempt.earlier:
        kept = _kept.setdefault(attempt._state, set())
        told = {t for m in _messages(state) for t in getattr(m, "response_metadata", {}).get(_TOKENS, ())}
        for claim in attempt.earlier:
            if claim.token in told and claim.token not in kept:
                yield claim.token
                kept.add(claim.token)


def _keep_known(attempt: Attempt, state: Any) -> None:
    for token in _known(attempt, state):
        with suppress(NotPerformed):  # It has been cancelled since.
            attempt.keep(token)


async def _akeep_known(attempt: AsyncAttempt, state: Any) -> None:
    for token in _known(attempt, state):
        with suppress(NotPerformed):
            await attempt.keep(token)
