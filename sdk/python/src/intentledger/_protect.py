"""The decorator that turns a tool into a protected effect."""

import functools
import inspect
from collections.abc import Callable, Mapping
from contextvars import ContextVar
from typing import Any, Concatenate, ParamSpec, TypeVar, cast

from ._asyncio import AsyncAttempt
from ._base import EffectOptions
from ._blocking import Attempt
from ._model import Grant, IfDiffers, Intent, Performed
from ._provider import Provider
from .errors import Invalid

P = ParamSpec("P")
R = TypeVar("R")
T = TypeVar("T")

observer: ContextVar[Callable[[Performed], object]] = ContextVar("intentledger.observer")
"""Lets an adapter learn of the effects behind a tool's result."""


def from_arguments(
    what: str, source: T | Callable[..., T], tool: inspect.Signature
) -> Callable[[Mapping[str, Any]], T]:
    """`source` is a constant, or a function of those of a tool's arguments that it names."""
    if not callable(source):
        return lambda _: source
    wanted = inspect.signature(source).parameters.values()
    names = [p.name for p in wanted if p.kind != p.VAR_KEYWORD and (p.default is p.empty or p.name in tool.parameters)]
    if unknown := [name for name in names if name not in tool.parameters]:
        raise TypeError(f"{what} asks for {unknown}, but the arguments are {list(tool.parameters)}")
    if any(p.kind == p.VAR_KEYWORD for p in wanted):
        names = list(tool.parameters)
    return lambda arguments: source(**{name: arguments[name] for name in names})


def arguments_of(signature: inspect.Signature, args: tuple[Any, ...], kwargs: Mapping[str, Any]) -> dict[str, Any]:
    bound = signature.bind(*args, **kwargs)
    bound.apply_defaults()
    return dict(bound.arguments)


def protect(
    *,
    intent: Intent | Callable[..., Intent],
    provider: str | Provider | Callable[..., str | Provider],
    amount: int | Callable[..., int] = 0,
    budget: str | Callable[..., str] = "",
    if_differs: IfDiffers = "refuse",
    request: Callable[..., Any] = lambda **arguments: arguments,
) -> Callable[[Callable[Concatenate[Grant, P], R]], Callable[P, R]]:
    """Makes each call of a tool a `perform` in the current attempt.

    The tool's first parameter is the Grant, which its callers do not pass and its schema does not
    show. It returns its receipt, which must be JSON, since a retry gets the stored one.

    `intent`, `provider`, `amount`, `budget` and `request` may be functions of any of the tool's
    arguments, which they ask for by name. The request is all of the arguments by default.
    """

    def decorate(tool: Callable[Concatenate[Grant, P], R]) -> Callable[P, R]:
        full = inspect.signature(tool)
        parameters = list(full.parameters.values())
        if not parameters or parameters[0].name.lstrip("_") != "grant":
            raise TypeError(f"the first parameter of {tool.__name__} must be `grant`")
        signature = full.replace(parameters=parameters[1:])
        intent_of = from_arguments("intent", intent, signature)
        sources = {"provider": provider, "amount": amount, "budget": budget, "request": request}
        options_of = {name: from_arguments(name, source, signature) for name, source in sources.items()}

        def prepare(args: Any, kwargs: Any) -> tuple[Intent, Any, EffectOptions]:
            arguments = arguments_of(signature, args, kwargs)
            try:
                options = {name: of(arguments) for name, of in options_of.items()}
                wanted = intent_of(arguments)
            except ValueError as e:  # Such as a date that a model made up.
                raise Invalid(f"the arguments of {tool.__name__}: {e}") from e
            options["if_differs"] = if_differs
            return wanted, lambda grant: tool(grant, *args, **kwargs), cast(EffectOptions, options)

        def blocking(*args: Any, **kwargs: Any) -> Any:
            wanted, call, options = prepare(args, kwargs)
            return observe(Attempt.current().perform(wanted, call, **options)).receipt

        async def awaiting(*args: Any, **kwargs: Any) -> Any:
            wanted, call, options = prepare(args, kwargs)
            return observe(await AsyncAttempt.current().perform(wanted, call, **options)).receipt

        wrapper: Any = functools.wraps(tool)(awaiting if inspect.iscoroutinefunction(tool) else blocking)
        wrapper.__signature__ = signature
        wrapper.__annotations__ = {k: v for k, v in tool.__annotations__.items() if k != parameters[0].name}
        return cast(Callable[P, R], wrapper)

    return decorate


def observe(performed: Performed) -> Performed:
    if (tell := observer.get(None)) is not None:
        tell(performed)
    return performed
