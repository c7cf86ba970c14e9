"""Steps that are one call. Their claim goes with the Begin, and their commit finishes them."""

import inspect
from collections.abc import Awaitable, Callable
from typing import TYPE_CHECKING, Any, Generic, NamedTuple, ParamSpec, TypeVar, Unpack, cast

from ._base import StepOptions
from ._core.effect import Effect
from ._gen.intentledger.v1 import ledger_pb as pb
from ._grant import Grant
from ._model import Intent, Performed
from ._options import EffectOptions, described, effect_of
from ._tool_call import tool_call
from .errors import Invalid

if TYPE_CHECKING:
    from ._asyncio import AsyncAttempt, AsyncLedger
    from ._blocking import Attempt, Ledger

P = ParamSpec("P")
R = TypeVar("R")
L = TypeVar("L", "Ledger", "AsyncLedger")


class OneCall(NamedTuple):
    """A protected call that is worked out before its step begins."""

    effect: Effect
    send: Callable[[Grant], Any]
    answer: Callable[[Performed], Any]
    """Gives what its caller gets."""

    def joined_to(self, options: StepOptions) -> StepOptions:
        """A price must be worked out from the needs before its claim."""
        return options if self.effect.price else cast(StepOptions, {**options, "first_claim": self.effect.request})

    def make(self, attempt: "Attempt") -> Any:
        return self._result(attempt, attempt._perform_planned(self.effect, self.send))

    async def amake(self, attempt: "AsyncAttempt") -> Any:
        return self._result(attempt, await attempt._perform_planned(self.effect, self.send))

    def _result(self, attempt: "Attempt | AsyncAttempt", performed: Performed) -> Any:
        """What to finish the step with. If the commit has finished it, that is ignored, so nothing is decoded."""
        return self.answer(performed) if attempt._state.result is None else None


def last_effect(task: str, step: str, intent: Intent, send: Callable[..., Any], options: EffectOptions) -> Effect:
    """The effect of a step's one call, which has no attempt yet."""
    ref = pb.Attempt(task=task, step=step)
    # Within a step there is no other function to tell this one from.
    maker = cast(Any, options.get("_maker"))
    return effect_of(ref, intent, {**described(ref, send, options), "finish": True, "_maker": maker})


def one_call_of(tool: object, task: str, step: str, args: Any, kwargs: Any) -> OneCall | None:
    """None if something must come before the claim: a guard, another decorator, or an error in the arguments."""
    protected, plan = getattr(tool, "_intentledger_one_call", (None, None))
    if protected is not tool or plan is None or tool_call.get(None) is not None:  # A model's tool converts receipts.
        return None
    try:
        return cast(OneCall, plan(task, step, args, kwargs))
    except Exception:  # The tool raises it again in its attempt, unless the step is done.
        return None


def _receipt_of(performed: Performed) -> Any:
    return performed.receipt


class _Step(Generic[L]):
    def __init__(self, ledger: L, task: str, name: str, input: Any, options: StepOptions) -> None:
        self._ledger: L = ledger
        self._task, self._name = task, name
        self._options = options if input is None else options | {"step_input": input}

    def _plain(self, intent: Intent, call: Callable[[Grant], Any], options: EffectOptions) -> OneCall:
        return OneCall(last_effect(self._task, self._name, intent, call, options), call, _receipt_of)


class Step(_Step["Ledger"]):
    """A step that is one call. Each method is `Ledger.run` with work that only makes that call.

    A first attempt then waits for the ledger twice, where `run` waits four times.
    """

    def call(self, tool: Callable[P, R], /, *args: P.args, **kwargs: P.kwargs) -> R:
        """Calls a protected tool, whose receipt is the step's result."""
        _refuse_async(tool)
        if (planned := one_call_of(tool, self._task, self._name, args, kwargs)) is not None:
            return cast(R, self._run(planned))
        return cast(R, self._ledger.run(self._task, self._name, lambda _: tool(*args, **kwargs), **self._options))

    def perform(self, intent: Intent, call: Callable[[Grant], Any], **options: Unpack[EffectOptions]) -> Any:
        """As `Attempt.perform`, but returns the receipt."""
        _refuse_async(call)
        return self._run(self._plain(intent, call, options))

    def _run(self, planned: OneCall) -> Any:
        return self._ledger.run(self._task, self._name, planned.make, **planned.joined_to(self._options))


class AsyncStep(_Step["AsyncLedger"]):
    """A `Step` for asyncio."""

    async def call(self, tool: Callable[P, Awaitable[R]], /, *args: P.args, **kwargs: P.kwargs) -> R:
        """As `Step.call`."""
        if not inspect.iscoroutinefunction(tool):
            raise Invalid("the tool is not async, so it needs a Ledger")
        if (planned := one_call_of(tool, self._task, self._name, args, kwargs)) is not None:
            return cast(R, await self._run(planned))
        return cast(R, await self._ledger.run(self._task, self._name, lambda _: tool(*args, **kwargs), **self._options))

    async def perform(
        self, intent: Intent, call: Callable[[Grant], Awaitable[Any]], **options: Unpack[EffectOptions]
    ) -> Any:
        """As `Step.perform`."""
        return await self._run(self._plain(intent, call, options))

    def _run(self, planned: OneCall) -> Awaitable[Any]:
        return self._ledger.run(self._task, self._name, planned.amake, **planned.joined_to(self._options))


def _refuse_async(function: object) -> None:
    if inspect.iscoroutinefunction(function):
        raise Invalid("the call is async, so it needs an AsyncLedger")
