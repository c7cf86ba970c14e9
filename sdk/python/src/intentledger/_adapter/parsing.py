"""Makes a tool's arguments from the JSON that a model wrote, for the hooks, where no framework does that."""

import inspect
import json
from collections.abc import Callable, Mapping
from contextlib import suppress
from types import NoneType, UnionType
from typing import Annotated, Any, Literal, NotRequired, Required, Union, get_args, get_origin, get_type_hints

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
        parameter = signature.parameters[name]
        if arguments[name] is not parameter.default:  # As in `cc: str = None`.
            try:
                arguments[name] = _converted(arguments[name], resolved(tool, parameter.annotation))
            except ValueError:
                return None
    return arguments


def _converted(value: Any, wanted: Any) -> Any:
    """Raises ValueError if the value cannot be made to fit."""
    if _fits(value, wanted):
        return value
    origin, parts = get_origin(wanted), get_args(wanted)
    if _is_typed_dict(wanted):  # Before Python 3.12, Pydantic refuses typing's.
        fields, required = _fields(wanted)
        if not isinstance(value, dict) or not required <= value.keys():
            raise ValueError("a field is missing")
        return {key: _converted(item, fields.get(key, Any)) for key, item in value.items()}
    if origin is Annotated and not any(map(_is_a_check, parts[1:])):
        return _converted(value, parts[0])
    if origin in (list, dict, Union, UnionType) and any(map(_is_typed_dict, _leaves(wanted))):
        return _converted_by_parts(value, origin, parts)
    try:
        from pydantic import TypeAdapter  # Agent frameworks bring it, and a tool of plain types needs none.
    except ImportError:
        if all(leaf in (str, int, float, bool, list, dict, NoneType, Any) for leaf in _leaves(wanted)):
            raise ValueError("it has another type") from None
        raise
    return TypeAdapter(wanted).validate_python(value)


def _converted_by_parts(value: Any, origin: Any, parts: tuple[Any, ...]) -> Any:
    if origin is list and isinstance(value, list):
        return [_converted(item, parts[0]) for item in value]
    if origin is dict and isinstance(value, dict):
        return {key: _converted(item, parts[1]) for key, item in value.items()}
    for part in parts if origin in (Union, UnionType) else ():
        with suppress(ValueError):
            return _converted(value, part)
    raise ValueError("it has another shape")


def _leaves(wanted: Any) -> list[Any]:
    """For `list[str] | None`, str and NoneType."""
    origin, parts = get_origin(wanted), get_args(wanted)
    if origin is Literal:
        return [type(part) for part in parts]
    if origin is Annotated:
        return _leaves(parts[0])
    return [leaf for part in parts for leaf in _leaves(part)] or [wanted]


def _is_typed_dict(wanted: Any) -> bool:
    """typing.is_typeddict does not know those of typing_extensions."""
    return hasattr(wanted, "__required_keys__")


def _fields(typed_dict: Any) -> tuple[dict[str, Any], set[str]]:
    """The type of each field, and the names of those that must be there."""
    try:
        hints = get_type_hints(get_origin(typed_dict) or typed_dict, include_extras=True)
    except NameError:  # A name that only type checkers know.
        return {}, set()
    required = {key for key in typed_dict.__required_keys__ if get_origin(hints[key]) is not NotRequired}
    marked = {key: get_args(hint)[0] for key, hint in hints.items() if get_origin(hint) in (Required, NotRequired)}
    return hints | marked, required


def _is_a_check(metadata: Any) -> bool:
    """Such as `Field(le=5000)`, which only Pydantic can judge."""
    return type(metadata).__module__.startswith(("pydantic", "annotated_types"))


def _fits(value: Any, wanted: Any) -> bool:
    origin, parts = get_origin(wanted), get_args(wanted)
    if wanted in (Any, inspect.Parameter.empty) or isinstance(wanted, str):  # A name that only type checkers know.
        return True
    if origin in (Union, UnionType):
        return any(_fits(value, part) for part in parts)
    if origin is Annotated:
        return not any(map(_is_a_check, parts[1:])) and _fits(value, parts[0])
    if origin is Literal:
        return value in parts
    if _is_typed_dict(wanted):
        fields, required = _fields(wanted)
        is_whole = isinstance(value, dict) and required <= value.keys()
        return is_whole and all(_fits(item, fields.get(key, Any)) for key, item in value.items())
    kind = (int, float) if wanted is float else origin or wanted or NoneType
    if not isinstance(kind, type | tuple) or not isinstance(value, kind):
        return False
    items = value.values() if isinstance(value, dict) else value if isinstance(value, list) else ()
    return not parts or all(_fits(item, parts[-1]) for item in items)
