"""Generators that yield inside the `with` block of an attempt."""

import ast
import asyncio
import contextvars
import functools
import inspect
import linecache
from collections.abc import AsyncGenerator, Callable, Generator
from contextlib import suppress
from types import CodeType, FrameType
from typing import Any, TypeVar, cast

from .errors import Invalid

F = TypeVar("F", bound=Callable[..., Any])

_YIELDS = inspect.CO_GENERATOR | inspect.CO_ASYNC_GENERATOR
_ENTERING = "__enter__", "__aenter__"
_STACKING = "enter_context", "enter_async_context"

_owner: contextvars.ContextVar[CodeType | None] = contextvars.ContextVar("intentledger.generator", default=None)
"""The generator function that has this context to itself."""


def isolated(function: F) -> F:
    """Gives each of a function's generators a context of its own, so that it may yield inside `with ledger.begin()`.

    Its tools and threads then see its attempt, and its reader does not. An async generator also gets its own task.
    """

    def own_context() -> contextvars.Context:
        context = contextvars.copy_context()
        context.run(_owner.set, inspect.unwrap(function).__code__)
        return context

    def blocking(*args: Any, **kwargs: Any) -> Generator[Any, Any, Any]:
        generator, context, sent = function(*args, **kwargs), own_context(), None
        try:
            while True:
                sent = yield context.run(generator.send, sent)
        except StopIteration as end:
            return end.value
        finally:
            context.run(generator.close)

    async def awaiting(*args: Any, **kwargs: Any) -> AsyncGenerator[Any, None]:
        items: asyncio.Queue[Any] = asyncio.Queue()
        runner = asyncio.create_task(_advance(function(*args, **kwargs), items), context=own_context())
        runner.add_done_callback(items.put_nowait)
        try:
            while (item := await items.get()) is not runner:
                yield item
                items.task_done()
            runner.result()
        finally:
            runner.cancel()
            await asyncio.wait([runner])

    if not (inspect.isgeneratorfunction(function) or inspect.isasyncgenfunction(function)):
        raise TypeError(f"isolated takes a generator function, not {function!r}")
    return cast(F, functools.wraps(function)(blocking if inspect.isgeneratorfunction(function) else awaiting))


async def _advance(generator: AsyncGenerator[Any, None], items: asyncio.Queue[Any]) -> None:
    """Takes each item only once the reader asks for it. A cancellation goes into the generator, wherever that is."""
    try:
        async for item in generator:
            items.put_nowait(item)
            await items.join()
    except asyncio.CancelledError as cancelled:
        with suppress(StopAsyncIteration):
            await generator.athrow(cancelled)
        raise
    finally:
        await generator.aclose()


def refuse_shared_generator(entering: FrameType) -> None:
    """Raises Invalid if the block that this `__enter__` opens could stay open across a `yield` to a reader."""
    frame: FrameType | None = entering
    on_exit_stack = False  # Any caller may own that.
    while frame is not None:
        code = frame.f_code
        on_exit_stack = on_exit_stack or code.co_name in _STACKING
        if code.co_flags & _YIELDS and not _is_a_managers(frame):
            if code is _owner.get() or not _may_yield_in_block(code.co_filename, frame.f_lineno):
                return
            raise Invalid(
                f"{code.co_name} yields inside the block of an attempt, so its reader's calls could pass for its own. "
                "Decorate it with @intentledger.isolated"
            )
        if not (on_exit_stack or code.co_flags & _YIELDS or code.co_name in _ENTERING):
            return
        frame = frame.f_back


def _is_a_managers(generator: FrameType) -> bool:
    """A `contextmanager` lends its block to its user, perhaps through other generators."""
    frame: FrameType | None = generator
    while frame is not None and frame.f_code.co_flags & _YIELDS:
        frame = frame.f_back
    return frame is not None and frame.f_code.co_name in _ENTERING


@functools.cache
def _may_yield_in_block(file: str, line: int) -> bool:
    """False only if the source shows that no `with` statement around that line has a `yield` in it."""
    try:
        nodes = list(ast.walk(ast.parse("".join(linecache.getlines(file)))))
    except SyntaxError:  # The file is being edited, or is no plain Python.
        return True
    blocks = [node for node in nodes if isinstance(node, ast.With | ast.AsyncWith)]
    around = [node for node in blocks if node.lineno <= line <= (node.end_lineno or line)]
    # A statement's own header opens its block. A line further down may add to any ExitStack around it.
    around = [node for node in around if line < node.body[0].lineno] or around
    inside = (node for statement in around for node in ast.walk(statement))
    return len(nodes) == 1 or any(isinstance(node, ast.Yield | ast.YieldFrom) for node in inside)
