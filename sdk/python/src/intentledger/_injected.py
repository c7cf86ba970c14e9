"""Keeps out of a request the arguments that a framework injects for one run.

They are not JSON, or are new in every run, so that an identical retry would differ. Their types are known
by name, so that no framework has to be imported.
"""

import inspect
import typing
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from functools import cache
from typing import Annotated, Any, get_args, get_origin

from ._values import encode

_OF_ONE_RUN = {
    *("ToolRuntime", "Runtime", "RunnableConfig", "InjectedStore", "InjectedToolCallId"),  # LangGraph
    *("BaseCallbackManager", "BaseRunManager"),  # LangChain
    *("RunContext", "RunContextWrapper", "ToolContext"),  # Pydantic AI, OpenAI Agents
}
_PACKAGES_WITH_A_CONTEXT = ("google.adk.", "mcp.", "fastmcp.", "workflows.", "llama_index.")
"""These call theirs just `Context`, as an application may call a model of its own."""


def default_request(tool: Callable[..., Any], signature: inspect.Signature) -> Callable[[Mapping[str, Any]], Any]:
    @cache  # At first use, when the names in postponed annotations are defined.
    def parameters() -> tuple[list[str], set[str], set[str]]:
        every = {name: list(_markers(resolved(tool, p.annotation))) for name, p in signature.parameters.items()}
        wanted = {name: found for name, found in every.items() if not any(map(_of_one_run, found))}
        injected = {name for name, found in wanted.items() if any("InjectedToolArg" in _names(m) for m in found)}
        # An application may inject the user's id, which a check needs, or its database client.
        return list(wanted), injected, {name for name, found in wanted.items() if any(map(_may_be_a_client, found))}

    def request(arguments: Mapping[str, Any]) -> dict[str, Any]:
        wanted, injected, clients = parameters()
        values = {name: _as_stored(arguments[name]) if name in injected else arguments[name] for name in wanted}
        return {name: value for name, value in values.items() if name not in clients or _storable(value)}

    return request


def is_injected(tool: Callable[..., Any], parameter: inspect.Parameter) -> bool:
    return any(map(_of_one_run, _markers(resolved(tool, parameter.annotation))))


def resolved(tool: Callable[..., Any], annotation: Any) -> Any:
    with suppress(NameError):  # A name that is imported only for type checkers.
        holder = type("Holder", (), {"__annotations__": {"it": annotation}})
        namespace = getattr(inspect.unwrap(tool), "__globals__", {})
        return typing.get_type_hints(holder, namespace, namespace, include_extras=True)["it"]
    return annotation


def _markers(annotation: Any) -> Iterator[Any]:
    """The classes and the metadata that an annotation names at its top, through unions and Annotated."""
    origin = get_origin(annotation)
    if origin is Annotated or getattr(origin, "__name__", "") in ("Union", "UnionType"):
        for part in get_args(annotation):
            yield from _markers(part)
    else:
        yield origin or annotation


def _classes(marker: Any) -> tuple[type, ...]:
    return (marker if isinstance(marker, type) else type(marker)).__mro__


def _names(marker: Any) -> set[str]:
    return {kind.__name__ for kind in _classes(marker)}


def _of_one_run(marker: Any) -> bool:
    names = _names(marker)
    if "InjectedState" in names:  # A single field, other than the conversation, is the business's own.
        return getattr(marker, "field", None) in (None, "messages")
    return bool(names & _OF_ONE_RUN) or any(map(_is_a_framework_context, _classes(marker)))


def _is_a_framework_context(kind: type) -> bool:
    return kind.__name__.endswith("Context") and kind.__module__.startswith(_PACKAGES_WITH_A_CONTEXT)


def _as_stored(value: Any) -> Any:
    """An injected set is stored as a sorted list, since the tool's caller cannot pass one in its place."""
    return sorted(value, key=repr) if isinstance(value, set | frozenset) else value


def _may_be_a_client(marker: Any) -> bool:
    """A graph's state is data, so a field of it that cannot be stored must be refused."""
    return "InjectedToolArg" in _names(marker) and "InjectedState" not in _names(marker)


def _storable(value: Any) -> bool:
    try:
        with suppress(ValueError):  # The request is refused for that.
            encode(value, is_request=True)
    except TypeError:
        return False
    return True
