"""Runs an invocation of a graph as an attempt."""

import asyncio
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Unpack

from langchain_core.messages import HumanMessage, convert_to_messages
from langchain_core.runnables import Runnable, RunnableConfig
from langchain_core.runnables.base import RunnableBindingBase
from langchain_core.runnables.config import ensure_config, merge_configs
from langgraph.callbacks import GraphCallbackHandler, GraphInterruptEvent
from langgraph.checkpoint.base import BaseCheckpointSaver, CheckpointTuple
from langgraph.pregel import Pregel
from langgraph.types import Interrupt

from .._adapter import memory
from .._adapter.arguments import briefing_of
from .._asyncio import AsyncLedger
from .._base import BaseAttempt, StepOptions
from .._blocking import Attempt, Ledger
from .._core.step import OLDEST_VIEW
from .._engine import Job, Work
from ..errors import Finished
from ._ending import ending_job, pause_job
from ._memory import checkpoint_metadata, current_task, messages_of, recall, resumes
from ._models import ModelRequests
from ._transcript import Transcript
from ._turns import schemas_of, tools_of


@dataclass(frozen=True)
class Run:
    """How an invocation ended: with the step's result, or paused."""

    result: Any = None
    interrupts: Sequence[Interrupt] = ()
    """If there are any, the step was released. Run it again with a Command(resume=...).

    A breakpoint shows as one interrupt whose value is None. Resume it with None as the input.
    """


def _last_message(state: Any) -> Any:
    messages = messages_of(state)
    return getattr(messages[-1], "content", state) if messages else state


def run_graph(
    ledger: Ledger,
    graph: Runnable[Any, Any],
    input: Any,
    config: RunnableConfig | None = None,
    *,
    task: str,
    step: str,
    result: Callable[[Any], Any] = _last_message,
    brief: bool = True,
    **options: Unpack[StepOptions],
) -> Run:
    """Invokes a graph as one attempt at a step, unless the step is done.

    `result` takes the step's result from the final state. Take `task` and `step` from the business,
    never from a thread, run or tool-call id: a retry must use the same. If the input's `messages` end
    with the user's, a retry's briefing goes at the start of that one, unless `brief` is False.

    If a protected call failed and was not made good, or the model was cut off, this releases the step and
    raises Unmet. If a later request has changed what the step did, it raises Undone.
    """
    try:
        attempt = ledger.begin(task, step, **options)
    except Finished as done:
        return Run(done.result)
    with attempt:
        attempt._state.calls.by_adapter = True
        saver = _saver(graph)
        earlier_view = recall(attempt, saver.get_tuple, input, _whole_config(graph, config)) if saver else ""
        earlier_view = earlier_view or _view_if_hidden(graph, input)
        input = attempt._engine.run(_briefing_job(attempt, graph, input, earlier_view, brief=brief))
        pauses = _Pauses()
        state = graph.invoke(input, _config_for(attempt, config, pauses))
        if interrupts := pauses.of(state):
            attempt._engine.run(pause_job(attempt, _layers(graph)[-1], state, pauses.checkpoint))
            return Run(interrupts=interrupts)
        attempt._engine.run(ending_job(attempt, _layers(graph)[-1], state, result, options))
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
    brief: bool = True,
    **options: Unpack[StepOptions],
) -> Run:
    """`run_graph` for asyncio."""
    try:
        attempt = await ledger.begin(task, step, **options)
    except Finished as done:
        return Run(done.result)
    async with attempt:
        attempt._state.calls.by_adapter = True
        earlier_view = _view_if_hidden(graph, input)
        if saver := _saver(graph):
            loop = asyncio.get_running_loop()

            def read(address: RunnableConfig) -> CheckpointTuple | None:
                return asyncio.run_coroutine_threadsafe(saver.aget_tuple(address), loop).result()

            earlier_view = await asyncio.to_thread(recall, Attempt.current(), read, input, _whole_config(graph, config))
        input = await attempt._engine.arun(_briefing_job(attempt, graph, input, earlier_view, brief=brief))
        pauses = _Pauses()
        state = await graph.ainvoke(input, _config_for(attempt, config, pauses))
        if interrupts := pauses.of(state):
            await attempt._engine.arun(pause_job(attempt, _layers(graph)[-1], state, pauses.checkpoint))
            return Run(interrupts=interrupts)
        await attempt._engine.arun(ending_job(attempt, _layers(graph)[-1], state, result, options))
        return Run(await attempt.finish(result(state)))


def _briefing_job(
    attempt: BaseAttempt, graph: Runnable[Any, Any], input: Any, earlier_view: str, *, brief: bool
) -> Work[Any]:
    """Gives the input with its briefing. A conversation that cannot be briefed keeps its earlier view."""
    state, takes_briefing = attempt._state, brief and _ends_with_the_user(input)

    async def run(job: Job) -> Any:
        if takes_briefing and (state.begun.briefing or earlier_view):
            news = await memory.brief(state, job.scope, earlier_view)
            state.seen = news.view
            return _briefed(input, briefing_of(news, schemas_of(tools_of(_layers(graph)[-1]))))
        if earlier_view:
            state.seen = (await state.refresh(job.scope, earlier_view)).view
        return input

    return run


def _ends_with_the_user(input: Any) -> bool:
    messages = input.get("messages") if isinstance(input, Mapping) else None
    if not (isinstance(messages, list) and messages):
        return False
    try:
        return isinstance(convert_to_messages(messages[-1:])[0], HumanMessage)
    except (ValueError, NotImplementedError):  # The graph has a kind of message of its own.
        return False


def _briefed(input: Mapping[str, Any], briefing: str) -> Mapping[str, Any]:
    """It adds no message, since a graph may count them to tell its first turn."""
    if not briefing:
        return input
    *earlier, latest = input["messages"]
    return {**input, "messages": [*earlier, _opening_with(briefing, latest)]}


def _opening_with(briefing: str, message: Any) -> Any:
    """The message keeps its form, since a graph need not convert its messages."""

    def prefixed(content: Any) -> Any:
        return (
            f"{briefing}\n\n{content}" if isinstance(content, str) else [{"type": "text", "text": briefing}, *content]
        )

    if isinstance(message, str):
        return prefixed(message)
    if isinstance(message, HumanMessage):
        return message.model_copy(update={"content": prefixed(message.content)})
    if isinstance(message, Mapping):
        return {**message, "content": prefixed(message["content"])}
    role, content = message
    return role, prefixed(content)


def _layers(graph: Runnable[Any, Any]) -> list[Runnable[Any, Any]]:
    """A graph's wrappers, such as `with_retry` and `bind` make, and last the graph."""
    return [graph, *_layers(graph.bound)] if isinstance(graph, RunnableBindingBase) else [graph]


def _view_if_hidden(graph: Runnable[Any, Any], input: Any) -> str:
    """Nobody can tell where a graph that is inside some other Runnable has paused, so it is taken to know the least."""
    return OLDEST_VIEW if resumes(input) and not isinstance(_layers(graph)[-1], Pregel) else ""


def _saver(graph: Runnable[Any, Any]) -> BaseCheckpointSaver[Any] | None:
    saver = getattr(_layers(graph)[-1], "checkpointer", None)
    return saver if isinstance(saver, BaseCheckpointSaver) else None


def _whole_config(graph: Runnable[Any, Any], config: RunnableConfig | None) -> RunnableConfig:
    return merge_configs(*(getattr(layer, "config", None) for layer in reversed(_layers(graph))), config)


def _config_for(attempt: BaseAttempt, config: RunnableConfig | None, pauses: "_Pauses") -> RunnableConfig:
    given = ensure_config(config)
    callbacks = merge_configs(
        {"callbacks": given["callbacks"]},
        {"callbacks": [pauses, ModelRequests(attempt._state), Transcript(attempt._state)]},
    )["callbacks"]
    return {**(config or {}), "callbacks": callbacks, "metadata": given["metadata"] | checkpoint_metadata(attempt)}


class _Pauses(GraphCallbackHandler):
    """Hears of every pause. The state that an invocation returns shows no sign of a breakpoint."""

    run_inline = True

    def __init__(self) -> None:
        self._interrupts: Sequence[Interrupt] = ()
        self.checkpoint = ""
        self._outside = current_task().get("checkpoint_ns")

    def on_interrupt(self, event: GraphInterruptEvent) -> None:
        # A graph that a node runs on a thread of its own pauses for that node to deal with.
        if current_task().get("checkpoint_ns") == self._outside:
            self.checkpoint = event.checkpoint_id
            self._interrupts = list(event.interrupts) or [Interrupt(None, id=event.checkpoint_id)]

    def of(self, state: Any) -> Sequence[Interrupt]:
        shown = state.get("__interrupt__") if isinstance(state, Mapping) else None
        # The calls that wait for a sibling's approval pause with that same interrupt.
        return list({interrupt.id: interrupt for interrupt in shown or self._interrupts}.values())
