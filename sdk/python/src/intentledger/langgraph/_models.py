"""Hears how each request to a model ends. A middleware that gives up on a model may word its message in any way."""

from typing import Any
from uuid import UUID
from weakref import WeakKeyDictionary

from langchain_core.callbacks import BaseCallbackHandler

from .._core.attempt import AttemptState

_failed: WeakKeyDictionary[AttemptState, dict[str, bool]] = WeakKeyDictionary()
"""By the namespace of each graph that has asked a model, the latest last: whether its last request failed."""


class ModelRequests(BaseCallbackHandler):
    run_inline = True

    def __init__(self, a: AttemptState) -> None:
        self._failed = _failed.setdefault(a, {})
        self._graphs: dict[UUID, str] = {}

    def on_chat_model_start(self, *_: Any, run_id: UUID, metadata: dict[str, Any] | None = None, **__: Any) -> None:
        self._graphs[run_id] = (metadata or {}).get("langgraph_checkpoint_ns", "").rpartition("|")[0]

    def on_llm_end(self, *_: Any, run_id: UUID, **__: Any) -> None:
        self._ended(run_id, failed=False)

    def on_llm_error(self, error: BaseException, *, run_id: UUID, **_: Any) -> None:
        self._ended(run_id, failed=isinstance(error, Exception))  # Its reader may close a stream early.

    def _ended(self, run_id: UUID, *, failed: bool) -> None:
        if (graph := self._graphs.pop(run_id, None)) is not None:
            self._failed.pop(graph, None)
            self._failed[graph] = failed


def model_gave_out(a: AttemptState, within: str = "") -> bool:
    """Whether the last request of a graph within a namespace has failed. It then forgets those graphs."""
    failed = _failed.get(a, {})
    latest = {_nodes_of(graph): failed.pop(graph) for graph in list(failed) if graph.startswith(within)}
    return any(latest.values())


def _nodes_of(namespace: str) -> tuple[str, ...]:
    """A subgraph that runs again has the same names, with other ids."""
    return tuple(level.partition(":")[0] for level in namespace.split("|") if ":" in level)
