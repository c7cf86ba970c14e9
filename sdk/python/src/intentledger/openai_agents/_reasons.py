"""Hears why a model stopped over Chat Completions, which the framework reads and then drops."""

from collections.abc import AsyncIterator, Callable
from contextvars import ContextVar
from functools import cache, wraps
from typing import Any

from agents import Model
from agents.models.chatcmpl_stream_handler import ChatCmplStreamHandler

heard: ContextVar[list[str]] = ContextVar("intentledger.openai_agents.reasons")
"""Takes the reasons that the current run's model gives."""


def _hear(answer: object) -> None:
    choices = getattr(answer, "choices", None) or ()
    heard.get([]).extend(reason for choice in choices if (reason := getattr(choice, "finish_reason", None)))


def listen_to_models() -> None:
    """Call it before each request, since the classes for LiteLLM and any-llm are imported only when first used."""
    for model in Model.__subclasses__():
        _listen_to(model)


@cache
def _listen_to(model: type[Model]) -> None:
    for name in vars(model).keys() & {"_fetch_response", "_fetch_chat_response"}:
        setattr(model, name, _hearing(getattr(model, name)))


def _hearing(fetch: Callable[..., Any]) -> Callable[..., Any]:
    @wraps(fetch)
    async def fetch_and_hear(*args: Any, **options: Any) -> Any:
        answer = await fetch(*args, **options)
        _hear(answer)
        return answer

    return fetch_and_hear


_handle_stream = ChatCmplStreamHandler.handle_stream


def _handle_and_hear(response: Any, stream: AsyncIterator[Any], *args: Any, **options: Any) -> Any:
    async def chunks() -> AsyncIterator[Any]:
        async for chunk in stream:
            _hear(chunk)
            yield chunk

    return _handle_stream(response, chunks(), *args, **options)  # type: ignore[arg-type]


ChatCmplStreamHandler.handle_stream = staticmethod(_handle_and_hear)  # type: ignore[method-assign]
