"""Turns and pauses for an agent framework that has no adapter. docs/any-framework.md is the guide."""

import asyncio
import inspect
import json
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, NoReturn, TypedDict, Unpack

from ._adapter import calls as tool_calls
from ._adapter.run import Conversation, conversing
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
    """None if the framework has found them malformed."""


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


class Talk:
    """One run of an agent."""

    def __init__(self, conversation: Conversation, tools: Mapping[str, Callable[..., Any]]) -> None:
        self._conversation, self._tools = conversation, tools
        self._turns = Turns(conversation.attempt)
        self._question: Question | None = None
        self._stop: BaseException | None = None
        self.briefing = ""
        """For the model, before it acts: what earlier attempts left, and how an answered question ended."""

    async def turn(self, calls: Sequence[Call]) -> dict[str, Any]:
        """Makes the protected calls of one message, and returns what the model is to be told of each, by its id.

        None is sent unless all can be. They then go in order, up to the first failure.
        """
        return await self._make(self._planned(calls))

    async def pause(self, calls: Sequence[Call]) -> NoReturn:
        """In place of `turn`: stores the message's protected calls as a question, and ends the run with Paused."""
        planned = [call._replace(pause=Unapproved()) for call in self._planned(calls)]
        if not planned:
            raise ValueError("pause needs a call of one of the tools that converse was given")
        self._turns.open(planned)
        asked = await self._conversation.pause(_place_of(planned), planned)
        self._question = {"id": asked, "calls": [call for call in calls if call["name"] in self._tools]}
        self._stop = Paused("the step waits for an approval", asked)
        raise self._stop

    async def _resume(self, question: Question | None, *, rejecting: bool = False) -> list[Planned]:
        planned = self._planned(question["calls"] if question else [])
        await self._conversation.start(
            _place_of(planned), [str(c.id) for c in planned if rejecting], brief=not rejecting
        )
        if question and self._conversation.approval != question["id"]:
            raise Stale("STALE: no pause of this step asked that question, or a later one has taken its place")
        return planned

    async def _begin(self, approved: Question | None, rejected: Question | None) -> None:
        planned = await self._resume(approved)
        lines = [self._conversation.briefing(list) or self._conversation.attempt.briefing]
        answers = await self._make(planned, resumed=True)
        lines += [f"A person approved {c.tool} {c.written}. Its answer: {answers[str(c.id)]}" for c in planned]
        refused = self._planned(rejected["calls"] if rejected else [])
        lines += [f"A person said no to {call.tool} {call.written}. Do not ask for it again." for call in refused]
        self.briefing = "\n".join(filter(None, lines))

    def _planned(self, calls: Sequence[Call]) -> list[Planned]:
        if self._stop is not None:  # A framework may catch an error, and go on.
            raise self._stop
        own = [call for call in calls if call["name"] in self._tools]
        if len({call["id"] for call in own}) < len(own):
            raise ValueError("each call of a turn needs an id of its own")
        return [_plan(call, self._tools[call["name"]]) for call in own]

    async def _make(self, planned: list[Planned], *, resumed: bool = False) -> dict[str, Any]:
        if not planned:
            return {}
        turn = self._turns.open(planned, resumed=resumed)
        if resumed:
            self._conversation.carry_on(turn)
        answers = await asyncio.gather(*map(self._answer, planned), return_exceptions=True)
        self._turns.close()
        self._stop = next((answer for answer in answers if isinstance(answer, BaseException)), None)
        if self._stop is not None:
            raise self._stop
        return {str(call.id): answer for call, answer in zip(planned, answers, strict=True)}

    async def _answer(self, planned: Planned) -> Any:
        if planned.refused:
            return f"Not done: the arguments do not fit {planned.tool}."
        attempt, tool = self._conversation.attempt, self._tools[planned.tool]
        try:
            with tool_calls.running(attempt, self._turns.join(planned)) as call:
                if inspect.iscoroutinefunction(tool):
                    answer = await tool(**planned.arguments())
                else:
                    answer = await asyncio.to_thread(tool, **planned.arguments())
        except Exception as error:
            if not tool_calls.is_for_the_model(error):
                raise
            answer = tool_calls.refusal(call, error, list)
        return tool_calls.with_notes(answer, await tool_calls.notes_on(attempt, call, list))


def _plan(call: Call, tool: Callable[..., Any]) -> Planned:
    args = call["args"]
    planned = Planned(call["id"], call["name"], tool, lambda: args or {}, json.dumps(args, ensure_ascii=False))
    try:
        inspect.signature(tool).bind(**args)  # type: ignore[arg-type]
    except TypeError:
        return planned._replace(refused=True)
    return planned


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
    offered(by_name)
    told_no = None
    if rejected:  # In an attempt of its own. The one that resumes a question is held to its calls.
        async with conversing(ledger, task, step, options) as conversation:
            if not isinstance(conversation, Finished):
                await Talk(conversation, by_name)._resume(rejected, rejecting=True)
                told_no = conversation
    async with conversing(ledger, task, step, options) as conversation:
        if isinstance(conversation, Finished):
            return Ending(conversation.result)
        talk = Talk(conversation, by_name)
        await talk._begin(approved, rejected)
        if told_no is not None:
            await conversation.count_on(told_no)
        try:
            result = await work(talk)
        except Exception:
            if talk._stop is None:
                raise
        if talk._question is not None:
            return Ending(question=talk._question)
        if talk._stop is not None:
            raise talk._stop
        return Ending(await conversation.finish(result))
