"""Says what a call is when its caller has stated no `request`.

The ledger takes a call for a repeat if its slot, provider, amount, request and tool match. A function can carry more
than that: a factory's `book` may close over "economy" or "business". Nothing here makes two calls count as one. It
only parts calls that show a difference, and the ledger's refusal then asks for a `request`.
"""

import dataclasses
import datetime
import decimal
import enum
import functools
import hashlib
import inspect
import uuid
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from typing import Any

from ._core.makers import Data, Maker

_CONTAINERS, _LEAVES = (dict, list, tuple, Mapping), {str, int, float, bool, type(None)}
_PLAIN = str, bytes, int, float, enum.Enum, datetime.date, decimal.Decimal, uuid.UUID
_MOST_PARTS, _DEEPEST = 32, 3


class UnstatedTool:
    """A protected tool that has neither a `request` nor a `name`."""

    def __init__(self, function: Callable[..., Any]) -> None:
        self.function, self.name = function, getattr(function, "__name__", "")
        self.offered_as = ""
        """The name that a model sees, if its agent has another function of this one's name."""
        self._held = held_by(function)

    def options(self) -> dict[str, Any]:
        shown = [*self._held, self.offered_as] if self.offered_as else self._held
        maker = Maker(definition_of(self.function), self.name, data_of(self.function))
        return {"tool": tool_name(self.name, shown), "_maker": maker}


def tool_name(name: str, unstored: list[str]) -> str:
    """The name, with a digest of the values that the request does not show."""
    if not unstored:
        return name
    return f"{name}#{hashlib.sha256(ascii(sorted(unstored)).encode()).hexdigest()[:16]}"


def held_by(function: Callable[..., Any]) -> list[str]:
    """The plain values that a function carries. Lists and objects are left out, since they change as a program runs."""
    return [f"{name}={text}" for name, value in _carried(function) if (text := _spelled(value)) is not None]


def data_of(function: Callable[..., Any]) -> dict[str, Data]:
    """The small dicts, lists and records that a function carries, if they hold nothing but plain values."""
    carried = ((name, value) for name, value in _carried(function) if not isinstance(value, _PLAIN))
    own = getattr(getattr(function, "__self__", None), "__dict__", {})  # One object is one container.
    return {
        name: Data(own if name in own else value, text)
        for name, value in carried
        if (text := _contents(value, _DEEPEST)) is not None
    }


def _contents(value: Any, depth: int) -> str | None:
    if value is None or isinstance(value, _PLAIN):
        return str(value)
    if hasattr(type(value), "__dataclass_fields__") or hasattr(type(value), "model_fields"):
        value = getattr(value, "__dict__", None)
    if depth == 0 or not isinstance(value, dict | list | tuple) or len(value) > _MOST_PARTS:
        return None
    parts = value.copy().items() if isinstance(value, dict) else enumerate(value)
    texts = {str(key): _contents(part, depth - 1) for key, part in parts}
    return None if None in texts.values() else str(sorted(texts.items()))


def hidden_in(value: Any) -> list[str]:
    """The plain values in a request's models and dataclasses that are no fields, and so are not stored."""
    if isinstance(value, _CONTAINERS):
        parts = value if isinstance(value, (list, tuple)) else value.values()
        return [found for part in parts if type(part) not in _LEAVES for found in hidden_in(part)]
    fields = getattr(type(value), "model_fields", None) or getattr(type(value), "__dataclass_fields__", None)
    if fields is None:
        return []
    shown = {field.name for field in dataclasses.fields(value)} if dataclasses.is_dataclass(value) else set(fields)
    held = getattr(value, "__dict__", {}) | (getattr(value, "__pydantic_private__", None) or {})
    cached = {name for name in held if isinstance(getattr(type(value), name, None), functools.cached_property)}
    hidden = [f"{name}={text}" for name in held.keys() - shown - cached if (text := _spelled(held[name])) is not None]
    return hidden + hidden_in([held[name] for name in shown & held.keys()])


def definition_of(function: Callable[..., Any]) -> object:
    """Is equal for all the functions that one `def` or `lambda` makes."""
    function = inspect.unwrap(function.func if isinstance(function, functools.partial) else function)
    return getattr(function, "__code__", type(function))


def _carried(function: Any) -> Iterator[tuple[str, Any]]:
    if isinstance(function, functools.partial):
        yield "arguments", function.args
        yield from function.keywords.items()
        function = function.func
    if inspect.ismethod(function):
        yield from getattr(function.__self__, "__dict__", {}).items()
    function = inspect.unwrap(function)
    if cells := getattr(function, "__closure__", None):
        for name, cell in zip(function.__code__.co_freevars, cells, strict=True):
            with suppress(ValueError):  # The variable has no value yet.
                yield name, cell.cell_contents


def _spelled(value: Any) -> str | None:
    if isinstance(value, tuple):
        return str(parts) if any(parts := [_spelled(part) for part in value]) else None
    if dataclasses.is_dataclass(value) and not isinstance(value, type) and vars(type(value)).get("__hash__"):
        return _spelled(tuple(getattr(value, field.name) for field in dataclasses.fields(value)))
    return str(value) if isinstance(value, _PLAIN) else None
