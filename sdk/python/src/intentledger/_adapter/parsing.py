"""Makes a tool's arguments from the JSON that a model wrote, for the hooks, where no framework does that."""

import inspect
import json
from collections.abc import Callable, Mapping
from types import NoneType, UnionType
from typing import Annotated, Any, Literal, Union, get_args, get_origin, is_typeddict

from .._injected import is_injected, resolved
from .._values import decode, encode


def as_json(arguments: Mapping[str, Any] | None) -> str:
    """A caller may have parsed some of them already, such as a date."""
    return json.dumps(arguments, ensure_ascii=False, default=lambda value: decode(encode(value)))


def refuse_injected(tool: Callable[..., Any]) -> None:
    """No model can give such an argument, so every call of the tool would be taken for the model's mistake."""
    for name, parameter in inspect.signature(tool).parameters.items():
        if parameter.default is parameter.empty and (name == "tool_context" or is_injected(tool, parameter)):
            raise TypeError(f"{tool.__name__} takes `{name}`, but no framework runs it here. Close over what it needs")


def parse(tool: Callable[..., Any], given: Mapping[str, Any] | None) -> dict[str, Any] | None:
    """The arguments in the types that the tool's annotations name, or None if they do not fit."""
    signature = inspect.signature(tool)
    try:
        signature.bind(**given)  # type: ignore[arg-type]
    except TypeError:
        return None
    arguments = dict(given or {})
    for name in arguments.keys() & signature.parameters.keys():
        wanted = resolved(tool, signature.parameters[name].annotation)
        if not _fits(arguments[name], wanted):
            from pydantic import TypeAdapter  # Agent frameworks bring it, and a tool of plain types needs none.

            try:
                arguments[name] = TypeAdapter(wanted).validate_python(arguments[name])
            except ValueError:
                return None
    return arguments


def _fits(value: Any, wanted: Any) -> bool:
    origin, parts = get_origin(wanted), get_args(wanted)
    if wanted in (Any, inspect.Parameter.empty) or isinstance(wanted, str):  # A name that only type checkers know.
        return True
    if origin in (Union, UnionType):
        return any(_fits(value, part) for part in parts)
    if origin is Annotated:
        return _fits(value, parts[0])
    if origin is Literal:
        return value in parts
    if is_typeddict(wanted):
        return isinstance(value, dict)
    kind = (int, float) if wanted is float else origin or wanted or NoneType
    if not isinstance(kind, type | tuple) or not isinstance(value, kind):
        return False
    items = value.values() if isinstance(value, dict) else value if isinstance(value, list) else ()
    return not parts or all(_fits(item, parts[-1]) for item in items)
