"""Keeps the messages that a graph's nodes are given. A summary may remove a rejected call before the graph ends."""

from collections.abc import Callable, Sequence
from typing import Any
from weakref import WeakKeyDictionary

from langchain_core.callbacks import BaseCallbackHandler
from langchain_core.messages import AIMessage, HumanMessage, ToolMessage

from .._core.attempt import AttemptState
from ._memory import TOKENS, messages_of

_seen: WeakKeyDictionary[AttemptState, dict[str, tuple[str, AIMessage | ToolMessage]]] = WeakKeyDictionary()
"""By id, oldest first: each message, and the namespace of the first node that was given it."""


class Transcript(BaseCallbackHandler):
    run_inline = True

    def __init__(self, a: AttemptState, on_other_answer: Callable[[Sequence[Any], dict[str, Any]], None]) -> None:
        """`on_other_answer` hears of a node that is the first to see an answer which no protected tool has given."""
        self._on_other_answer = on_other_answer
        self._seen = _seen.setdefault(a, {})

    def on_chain_start(
        self, serialized: Any, inputs: Any, *, metadata: dict[str, Any] | None = None, **more: Any
    ) -> None:
        if not metadata or more.get("name") != metadata.get("langgraph_node"):
            return
        messages = [m for m in since_the_user(messages_of(inputs)) if isinstance(m, AIMessage | ToolMessage) and m.id]
        new = [m for m in messages if m.id not in self._seen]
        for message in new:
            self._seen.setdefault(str(message.id), (metadata.get("langgraph_checkpoint_ns", ""), message))
        if any(isinstance(m, ToolMessage) and TOKENS not in m.response_metadata for m in new):
            self._on_other_answer(_without_drafts(messages), metadata)


def since_the_user(messages: Sequence[Any]) -> Sequence[Any]:
    start = max((i for i, message in enumerate(messages) if isinstance(message, HumanMessage)), default=0)
    return messages[start:]


def removed(a: AttemptState, final: Sequence[Any], within: str = "") -> list[AIMessage | ToolMessage]:
    """The messages of the graphs within a namespace that `final` no longer has. It then forgets those graphs.

    A call that was removed before it had any answer was only a draft, and is left out.
    """
    seen, kept = _seen.get(a, {}), {getattr(message, "id", None) for message in final}
    messages = [seen.pop(id)[1] for id, (namespace, _) in list(seen.items()) if namespace.startswith(within)]
    return [message for message in _without_drafts(messages, final) if message.id not in kept]


def _without_drafts(messages: Sequence[Any], later: Sequence[Any] = ()) -> list[Any]:
    answered = {message.tool_call_id for message in (*messages, *later) if isinstance(message, ToolMessage)}

    def only_answered(message: AIMessage) -> AIMessage:
        return message.model_copy(update={"tool_calls": [c for c in message.tool_calls if c["id"] in answered]})

    return [only_answered(m) if isinstance(m, AIMessage) else m for m in messages]
