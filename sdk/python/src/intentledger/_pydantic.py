"""Turns a Pydantic model into plain values. Agent frameworks use models for tools' arguments.

A model's own JSON is the starting point, since it follows the model's serializers. But that leaves out the fields of a
subclass, lists a set in the order of this process's hashes, masks a secret, and fails on bytes that are not text.
So the model is walked beside its JSON, which is mended there. Pydantic is imported only once a model has been met.
"""

import dataclasses
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from decimal import Decimal
from itertools import repeat
from typing import Any, get_args

_MASK = "**********"


@dataclasses.dataclass(frozen=True)
class Dumper:
    spell: Callable[[Any], str]
    """Gives a plain value's JSON, by which a set is sorted."""
    is_request: bool
    """A check sends a request again, so it must hold no mask. Its bytes stay text where they can, as in stored ones."""

    def dump(self, model: Any) -> Any:
        parts = list(_parts(model)) if self.is_request else []
        if any(isinstance(part, Iterator) for part in parts):
            raise ValueError("it holds an iterator, which can be read only once. Declare the field as a list")
        dumped = self._mend(model, _own_json(model))
        texts = {part for part in _parts(dumped) if isinstance(part, str)} if parts else set()
        for secret in (part for part in parts if hasattr(part, "get_secret_value")):
            if secret.get_secret_value() and not texts.isdisjoint(
                {str(secret), _MASK} - {str(secret.get_secret_value())}
            ):
                raise ValueError(
                    f"a {type(secret).__name__} would be stored as its mask, so two calls could not be told apart. "
                    "Give the tool a `request`, or mark the field `exclude=True` if it is only a credential"
                )
        return dumped

    def _mend(self, value: Any, dumped: Any, declared: Any = None) -> Any:
        """`declared` is the annotation of the field that holds the value, however deep in its containers."""
        if hasattr(value, "get_secret_value"):
            return dumped
        if isinstance(value, bytes) and not self.is_request and dumped == value.decode(errors="replace"):
            return value
        if isinstance(value, Decimal) and dumped == str(value):
            return value
        if _is_root(value):
            return self._mend(value.root, dumped, _annotation(value, "root"))
        if isinstance(dumped, dict):
            return self._mend_object(value, dumped, declared)
        if isinstance(value, list | tuple | deque | set | frozenset) and isinstance(dumped, list):
            items = list(map(self._mend, value, dumped, repeat(declared))) if len(value) == len(dumped) else dumped
            return sorted(items, key=self._place) if isinstance(value, set | frozenset) else items
        return dumped

    def _mend_object(self, value: Any, dumped: dict[Any, Any], declared: Any) -> Any:
        if isinstance(value, Mapping):
            if len(value) != len(dumped):
                return dumped
            keys = dumped if value.keys() != dumped.keys() else value
            return {
                key: self._mend(part, dumped[key], declared) for key, part in zip(keys, value.values(), strict=True)
            }
        if _is_cut_to_a_base(value, dumped, declared):
            dumped = _own_json(value) | dumped
        fields = getattr(type(value), "model_fields", {})
        names = {field.serialization_alias: name for name, field in fields.items() if name not in dumped}
        held = {key: str(names.get(key, key)) for key in dumped}
        return {
            key: self._mend(getattr(value, name, None), dumped[key], _annotation(value, name))
            for key, name in held.items()
        }

    def _place(self, item: Any) -> tuple[float, str]:
        return item if isinstance(item, int | float) else 0, self.spell(item)


def _parts(value: Any) -> Iterator[Any]:
    """A value and all that it holds, less the fields that are excluded."""
    yield value
    held: Iterable[Any] = ()
    if isinstance(value, Mapping):
        held = [*value, *value.values()]
    elif isinstance(value, list | tuple | deque | set | frozenset):
        held = value
    elif names := _field_names(type(value)) | set(getattr(type(value), "model_computed_fields", ())):
        fields = getattr(type(value), "model_fields", {})
        held = [getattr(value, name, None) for name in names if not getattr(fields.get(name), "exclude", False)]
        held = [*held, getattr(value, "model_extra", None)]
    for part in held:
        yield from _parts(part)


def _is_root(value: Any) -> bool:
    return getattr(value, "__pydantic_root_model__", False)


def _field_names(kind: type) -> set[str]:
    return set(getattr(kind, "model_fields", None) or getattr(kind, "__dataclass_fields__", ()))


def _annotation(holder: Any, name: str) -> Any:
    if field := getattr(type(holder), "model_fields", {}).get(name):
        return field.annotation
    return getattr(getattr(holder, "__dataclass_fields__", {}).get(name), "type", None)


def _names(annotation: Any, kind: type) -> bool:
    return (annotation is kind and kind is not object) or any(_names(part, kind) for part in get_args(annotation))


def _is_cut_to_a_base(value: Any, dumped: Mapping[str, Any], declared: Any) -> bool:
    """Pydantic dumps a field by its declared type, whatever its value's class adds."""
    own, extra = _field_names(type(value)), set(getattr(value, "model_extra", None) or ())
    for base in type(value).__mro__[1:]:
        inherited = _field_names(base)
        # With no fields to go by, the dump may as well be a serializer's short form.
        may_be_declared = inherited or not dumped or _names(declared, base)
        if may_be_declared and any(added and dumped.keys().isdisjoint(added) for added in (own - inherited, extra)):
            return True
    return False


def _own_json(value: Any) -> Any:
    from pydantic import TypeAdapter

    dump = getattr(value, "model_dump", None) or (lambda mode: TypeAdapter(type(value)).dump_python(value, mode=mode))
    try:
        return dump(mode="json")
    except ValueError:  # It holds bytes that are not text, or text with half a character.
        return _leaves_as_json(dump(mode="python"))


def _leaves_as_json(value: Any) -> Any:
    from pydantic_core import to_jsonable_python

    if isinstance(value, dict):
        return {key: _leaves_as_json(part) for key, part in value.items()}
    if isinstance(value, list | tuple | deque | set | frozenset):
        return [_leaves_as_json(part) for part in value]
    if hasattr(value, "get_secret_value"):
        return str(value)
    return value if isinstance(value, bytes | str) else to_jsonable_python(value)
