"""Turns and pauses for an agent framework that has no adapter. docs/any-framework.md is the guide."""

import asyncio
import inspect
import json
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass
from typing import Any, NoReturn, TypedDict, Unpack

from ._adapter import calls as tool_calls
from ._adapter.parsing import as_json, parse, refuse_injected
from ._adapter.run import Conversation, begin, conversing, within
from ._adapter.tools import cancel_any_effect, cancel_effect, keep_effect
from ._adapter.turns import Planned, Turns, is_protected
from ._asyncio import AsyncLedger
from ._base import StepOptions
from ._core.turn import Unapproved
from ._protect import offered
from .errors import Finished, Paused, Stale

__all__ = ["Call", "Ending", "Question", "Talk", "cancel_any_effect", "cancel_effect", "converse", "keep_effect"]


class Call(TypedDict):
    """A tool call in a model's message."""

    id: str
    name: str
    args: Mapping[str, Any] | None
    """As the model wrote them. None if they are malformed, or the agent has no tool of that name."""


class Question(TypedDict):
    """What a person is asked about. It is JSON, so store it until they answer."""

    id: str
    calls: list[Call]


@dataclass
class Ending:
    result: Any = None
    """The step's result, as it is stored."""
    question: Question | None = None
    """Set if the step was released to ask a person."""


_Underway = set[asyncio.Future[None]]
_enclosing: ContextVar[frozenset[asyncio.Future[None]]] = ContextVar("enclosing", default=frozenset())


@contextmanager
def _counted(underway: _Underway) -> Iterator[None]:
    ended: asyncio.Future[None] = asyncio.get_running_loop().create_future()
    underway.add(ended)
    token = _enclosing.set(_enclosing.get() | {ended})
    try:
        yield
    finally:
        underway.remove(ended)
        ended.set_result(None)
        _enclosing.reset(token)


async def _wait_out(underway: _Underway) -> None:
    """A tool that itself pauses must not wait for its own turn."""
    while others := underway - _enclosing.get():
        await asyncio.wait(others)


class Talk:
    """One run of an agent."""

    def __init__(self, conversation: Conversation, tools: Mapping[str, Callable[..., Any]]) -> None:
        self._conversation, self._tools = conversation, tools
        self._question: Question | None = None
        self._stop: BaseException | None = None
        self._turns: _Underway = set()
        self._pauses: _Underway = set()
        self.briefing = ""
        """For the model, before it acts: what earlier attempts left, and how an answered question ended."""

    async def turn(self, calls: Sequence[Call]) -> dict[str, Any]:
        """Makes the protected calls of one message, and returns what the model is to be told of each, by its id.

        None is sent unless all can be. They then go in order, up to the first failure.
        """
        await _wait_out(self._pauses)
        with _counted(self._turns):
            return await self._make(self._planned(calls))

    async def pause(self, calls: Sequence[Call]) -> NoReturn:
        """In place of `turn`: stores the message's protected calls as a question, and ends the run with Paused."""
        await _wait_out(self._turns)  # The question records how each call ended, so none may be in flight.
        with _counted(self._pauses):
            await self._ask(calls)

    async def _ask(self, calls: Sequence[Call]) -> NoReturn:
        stored = [self._stored(call) for call in calls if self._is_of_turn(call)]
        planned = [call._replace(pause=Unapproved()) for call in self._planned(stored)]
        if not any(call.function for call in planned):
            raise ValueError("pause needs a call of one of the tools that converse was given")
        Turns(self._conversation.attempt).open(planned)
        asked = await self._conversation.pause(_place_of(planned), planned)
        self._question = {"id": asked, "calls": stored}
        self._stop = Paused("the step waits for an approval", asked)
        raise self._stop

    def _stored(self, call: Call) -> Call:
        """The call as JSON, from which its yes must get the same arguments."""
        stored: Call = {**call, "args": json.loads(as_json(call["args"]))}
        tool = self._tools.get(call["name"])
        if tool and (parsed := parse(tool, call["args"])) != parse(tool, stored["args"]):
            stored["args"] = json.loads(as_json(parsed))  # With its defaults, of which one may be random.
            if parsed is None or parse(tool, stored["args"]) != parsed:
                name = tool.__name__
                raise TypeError(f"a question is JSON, which would change the arguments of {name}. Annotate them")
        return stored

    async def _take_answer(self, question: Question, *, is_yes: bool) -> list[str]:
        """Makes or rejects the question's calls, and returns what the next model is to be told of them."""
        conversation, planned = self._conversation, self._planned(question["calls"])
        await conversation.start(_place_of(planned), [] if is_yes else [str(c.id) for c in planned], brief=False)
        if conversation.approval != question["id"] and not conversation.attempt._state.observed:  # That stores none.
            raise Stale("STALE: no pause of this step asked that question, or a later one has taken its place")
        own = [call for call in planned if call.function]
        if not is_yes:
            return [f"A person said no to {call.tool} {call.written}. Do not ask for it again." for call in own]
        record = conversation.attempt._state.calls
        held_before = record.held()
        answers = await self._make(planned, resumed=True)
        conversation.approved |= record.held() - held_before
        return [f"A person approved {call.tool} {call.written}. Its answer: {answers[str(call.id)]}" for call in own]

    async def _run(self, work: Callable[["Talk"], Awaitable[Any]], told: Sequence[str] = ()) -> Ending:
        conversation = self._conversation
        self.briefing = "\n".join(filter(None, [conversation.briefing(list) or conversation.attempt.briefing, *told]))
        try:
            result = await work(self)
        except Exception:
            if self._stop is None:
                raise
        if self._question is not None:
            return Ending(question=self._question)
        if self._stop is not None:
            raise self._stop
        return Ending(await conversation.finish(result))

    def _is_of_turn(self, call: Call) -> bool:
        """A malformed call stops its turn under any name, since the model may have misspelt that of a payment."""
        return call["name"] in self._tools or call.get("args", {}) is None

    def _planned(self, calls: Sequence[Call]) -> list[Planned]:
        if self._stop is not None:  # A framework may catch an error, and go on.
            raise self._stop
        own = list(filter(self._is_of_turn, calls))
        if len({call["id"] for call in own}) < len(own):
            raise ValueError("each call of a turn needs an id of its own")
        return [_plan(call, self._tools.get(call["name"])) for call in own]

    async def _make(self, planned: list[Planned], *, resumed: bool = False) -> dict[str, Any]:
        if not (own := [call for call in planned if call.function]):
            return {}
        turns = Turns(self._conversation.attempt)  # Sub-agents that share this talk have their turns at once.
        turn = turns.open(planned, resumed=resumed)
        if resumed:
            self._conversation.carry_on(turn)
        answers = await asyncio.gather(*(self._answer(turns, call) for call in own), return_exceptions=True)
        turns.close()
        self._stop = self._stop or next((answer for answer in answers if isinstance(answer, BaseException)), None)
        if self._stop is not None:
            raise self._stop
        return {str(call.id): answer for call, answer in zip(own, answers, strict=True)}

    async def _answer(self, turns: Turns, planned: Planned) -> Any:
        if planned.refused:
            return f"Not done: the arguments do not fit {planned.tool}."
        attempt, tool = self._conversation.attempt, self._tools[planned.tool]
        try:
            with tool_calls.running(attempt, turns.join(planned)) as call:
                if inspect.iscoroutinefunction(tool):
                    answer = await tool(**planned.arguments())
                else:
                    answer = await asyncio.to_thread(tool, **planned.arguments())
        except Exception as error:
            if not tool_calls.is_for_the_model(error):
                raise
            answer = tool_calls.refusal(call, error, list)
        return tool_calls.with_notes(answer, await tool_calls.notes_on(attempt, call, list))


def _plan(call: Call, tool: Callable[..., Any] | None) -> Planned:
    arguments = None if tool is None else parse(tool, call["args"])
    written = as_json(call["args"])
    return Planned(call["id"], call["name"], tool, lambda: arguments or {}, written, refused=arguments is None)


def _place_of(planned: Sequence[Planned]) -> list[tuple[str, str, str]]:
    return [(str(call.id), call.tool, call.written) for call in planned]


async def converse(
    ledger: AsyncLedger,
    work: Callable[[Talk], Awaitable[Any]],
    *,
    task: str,
    step: str,
    tools: Sequence[Callable[..., Any]],
    approved: Question | None = None,
    rejected: Question | None = None,
    **options: Unpack[StepOptions],
) -> Ending:
    """Runs `work` as one attempt at a step, unless that is done. What it returns is the step's result.

    `tools` are the protected functions, which the model knows by their names. Give a pause's question as `approved`,
    and its calls are made before `work` starts. Give it as `rejected`, and no later yes can make them.
    """
    if approved and rejected:
        raise ValueError("a question is either approved or rejected")
    by_name = {tool.__name__: tool for tool in tools}
    if len(by_name) < len(tools) or not all(map(is_protected, tools)):
        raise TypeError("tools must be protected functions with different names. Leave the others to the framework")
    for tool in tools:
        refuse_injected(tool)
    offered(by_name)
    if not (question := approved or rejected):
        async with conversing(ledger, task, step, options) as conversation:
            if isinstance(conversation, Finished):
                return Ending(conversation.result)
            await conversation.start([], [], brief=True)
            return await Talk(conversation, by_name)._run(work)

    # The answer has an attempt of its own. The model that follows is a new one, so to the ledger it must be a retry.
    answered = await begin(ledger, task, step, options)
    if isinstance(answered, Finished):
        return Ending(answered.result)
    try:
        with within(answered.attempt):
            told = await Talk(answered, by_name)._take_answer(question, is_yes=bool(approved))
        # A release in between would list the step as stopped.
        async with conversing(ledger, task, step, {**options, "takeover": True}) as conversation:
            if isinstance(conversation, Finished):
                return Ending(conversation.result)
            await conversation.follow(answered, said_yes=bool(approved))
            return await Talk(conversation, by_name)._run(work, told)
    finally:
        await answered.attempt.release()
