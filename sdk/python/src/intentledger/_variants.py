"""Tells apart tools whose functions have one name, as those that a factory makes do.

What such a function holds may say what it books, or be a run's id or a setting, which a retry has anew. So only
what cannot be new in each run counts: where it is defined, what it holds of the program's own constants, and the name
that a model knows it by. And a call differs only from those of tools that this process has made too, so a
deployment that moves a function or changes a constant refuses no retry.
"""

import enum
import hashlib
import inspect
import sys
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from types import FrameType
from typing import Any

_MAX_OTHERS = 256

_Traits = dict[str, str]

_made: defaultdict[str, dict[int, _Traits]] = defaultdict(dict)
"""By their functions' name, and then by their numbers."""


class Variant:
    def __init__(self, tool: Callable[..., Any]) -> None:
        self.name: str = getattr(tool, "__name__", "")
        self.tool = tool
        self._take(_traits_of(tool))

    def _take(self, traits: _Traits) -> None:
        digest = hashlib.sha256(ascii(sorted(traits.items())).encode()).digest()
        self._traits, self.number = traits, int.from_bytes(digest[:4]) or 1
        if len(_made[self.name]) < _MAX_OTHERS:
            _made[self.name][self.number] = traits

    def offered_as(self, name: str) -> None:
        if "offered as" not in self._traits:
            self._take({**self._traits, "offered as": name})

    def others(self) -> list[int]:
        """A trait that only one of two tools shows does not tell them apart."""
        return [
            number
            for number, traits in list(_made[self.name].items())[:_MAX_OTHERS]
            if any(traits.get(key, own) != own for key, own in self._traits.items())
        ]


def offered(functions: Mapping[str, object]) -> None:
    """Takes note of an agent's tools, by the names that its model sees."""
    namesakes: defaultdict[str, list[tuple[Variant, str]]] = defaultdict(list)
    for name, function in functions.items():
        if (variant := getattr(function, "_intentledger_variant", None)) is not None:
            namesakes[variant.name].append((variant, name))
    for group in namesakes.values():
        for variant, _ in group:
            names = [name for other, name in group if other.tool == variant.tool]  # It may be protected twice.
            if len(names) < len(group):
                variant.offered_as(min(names))


def _traits_of(tool: Callable[..., Any]) -> _Traits:
    function = inspect.unwrap(tool)
    traits = {"defined as": _name_of(function)}
    if (module := getattr(function, "__module__", None)) not in (None, "__main__", "__mp_main__"):
        traits["defined in"] = str(module)  # The main module may also have been imported under its name.
    for name, value in _held_by(tool, function):
        if isinstance(value, enum.Enum):
            traits[name] = str(value.name)
        elif inspect.isfunction(value) or inspect.ismethod(value) or inspect.isclass(value):
            traits[name] = _name_of(value)
        elif type(value) is str and _is_a_literal(value):
            traits[name] = value
    return traits


def _name_of(function: Any) -> str:
    name = getattr(function, "__qualname__", "")
    if not name.endswith("<lambda>"):
        return name
    code = function.__code__  # Its line would not do: after an edit, that may be its neighbour's.
    constants = [one for one in code.co_consts if isinstance(one, str | int | float)]
    return f"{name} {code.co_code.hex()} {code.co_names} {code.co_freevars} {constants}"


def _held_by(tool: Any, function: Any) -> Iterator[tuple[str, Any]]:
    if inspect.ismethod(tool):
        yield "self", type(tool.__self__)
        yield from ((f"self.{name}", value) for name, value in list(getattr(tool.__self__, "__dict__", {}).items()))
    if cells := getattr(function, "__closure__", None):
        for name, cell in zip(function.__code__.co_freevars, cells, strict=True):
            with suppress(ValueError):  # It has no value yet.
                yield name, cell.cell_contents


def _is_a_literal(text: str) -> bool:
    """Whether it is written in the code that is making the tool."""
    frame: FrameType | None = sys._getframe()
    while frame is not None and not _holds(frame.f_code.co_consts, text):
        frame = frame.f_back
    return frame is not None


def _holds(constants: Any, text: str) -> bool:
    return any(one is text or (isinstance(one, tuple | frozenset) and _holds(one, text)) for one in constants)
