"""Which attempt a protected tool is called in.

A context variable cannot tell by itself. A generator shares its caller's context, so the `with` block of one that
has yielded would pass for that of whatever runs next. Such a block is therefore found by its frame on the stack.
A thread or task has a stack of its own, so it goes by its context, and is refused if that could mean two blocks.
"""

import ast
import asyncio
import copy
import inspect
import linecache
import sys
import threading
from collections.abc import Iterator, Sequence
from contextvars import ContextVar
from dataclasses import dataclass, field
from functools import cache
from types import CodeType, FrameType
from typing import TYPE_CHECKING

from .errors import LedgerError

if TYPE_CHECKING:
    from ._base import BaseAttempt

_YIELDS = inspect.CO_GENERATOR | inspect.CO_ASYNC_GENERATOR
_AWAITS = inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR
_ENTERING = ("__enter__", "__aenter__", "enter_context", "enter_async_context")

_Place = tuple[int, CodeType]
"""Names a frame, without keeping its variables alive."""


@dataclass(eq=False)
class Block:
    """The `with` block of an attempt."""

    attempt: "BaseAttempt"
    """A copy, so that a block whose end was cut off does not keep the lease alive."""
    place: _Place
    yields: bool
    within: "Block | None"
    """The block that was on the stack when this one was entered."""
    runner: object
    """The task or thread that entered it."""
    generator: FrameType | None
    """Its frame, while it is open and may yield."""
    beside: "dict[Block, object]" = field(default_factory=dict)
    """The generators' blocks that were suspended in its context when it was entered, each with its progress then."""
    inside: "list[Block]" = field(default_factory=list)
    """The generators' blocks that were entered in its context."""
    left: bool = False

    def progress(self) -> object:
        """Changes as its generator runs. Python has no hook for that, and a loop comes back to the same `yield`."""
        frame = self.generator
        return frame and (frame.f_lasti, [id(value) for value in list(frame.f_locals.values())])

    def guests(self) -> "list[Block]":
        """The generators' blocks that may have started a thread or task whose context ends with this one."""
        resumed = [block for block, then in self.beside.items() if block.progress() not in (None, then)]
        # The context that held such a block has ended with its task, as when `wait_for` advances a generator.
        strays = [block for block in self.inside if isinstance(block.runner, asyncio.Task) and block.runner.done()]
        return [block for block in resumed + strays if not block.left]

    def leave(self) -> None:
        """A generator may be ended in another context than the one that it began in."""
        self.left, self.generator, self.beside, self.inside = True, None, {}, []
        _entered.set(tuple(block for block in _entered.get() if block is not self))
        if self.yields:
            _in_generators[self.place].remove(self)
            if not _in_generators[self.place]:
                del _in_generators[self.place]


_entered: ContextVar[tuple[Block, ...]] = ContextVar("intentledger.attempts", default=())
_in_generators: dict[_Place, list[Block]] = {}


def enter(attempt: "BaseAttempt") -> Block:
    frame = _with_statement(sys._getframe(1))
    yields = bool(frame.f_code.co_flags & _YIELDS) and _may_yield_in_block(frame.f_code.co_filename, frame.f_lineno)
    within = _on_the_stack(_entered.get()) if _in_generators else None
    block = Block(copy.copy(attempt), _place(frame), yields, within, _runner(), frame if yields else None)
    earlier = tuple(other for other in _entered.get() if not (other.yields and other.left))
    if block.yields:
        _in_generators.setdefault(block.place, []).append(block)
        if earlier:
            earlier[-1].inside = [*(other for other in earlier[-1].inside if not other.left), block]
    elif held := tuple(other for other in earlier if other.yields and other.runner is block.runner):
        running = set(map(_place, _callers()))
        block.beside = {other: other.progress() for other in held if other.place not in running}
    _entered.set((*earlier, block))
    return block


def forget(attempt: "BaseAttempt") -> None:
    """For a block whose end may have been cut off."""
    _entered.set(tuple(block for block in _entered.get() if block.attempt._state is not attempt._state))


def current_attempt() -> "BaseAttempt | None":
    """Raises if it could be either of two."""
    blocks = _entered.get()
    enclosing = _on_the_stack(blocks) if _in_generators else None
    if enclosing is not None and (enclosing.yields or blocks[-1].yields):
        # A helper's frame has gone, but the block that it entered for its caller is still open.
        lent = [block for block in blocks if block.within is enclosing and not block.yields and not block.left]
        return (lent[-1] if lent else enclosing).attempt
    if not blocks:
        return None
    if blocks[-1].yields and len({block.place for block in blocks}) > 1:
        raise _ambiguous(blocks)
    if _in_generators and _runner() is not blocks[-1].runner and (guests := blocks[-1].guests()):
        raise _ambiguous([*guests, blocks[-1]])
    return blocks[-1].attempt


def _ambiguous(blocks: Sequence[Block]) -> LedgerError:
    steps = " or ".join(f"{block.attempt.task}/{block.attempt.step}" for block in blocks)
    return LedgerError(
        f"this thread or task could belong to {steps}, since a generator has yielded inside `with ledger.begin()`: "
        "advance each such generator in a context of its own, or do not yield inside the block"
    )


def _runner() -> object:
    loop = asyncio._get_running_loop()
    return (loop and asyncio.current_task(loop)) or threading.current_thread()


def _place(frame: FrameType) -> _Place:
    return id(frame), frame.f_code


def _with_statement(frame: FrameType) -> FrameType:
    """Skips the frames that enter on behalf of another: the generator of a `contextmanager`, and helpers."""
    user, helpers = frame, list[FrameType]()
    while (caller := frame.f_back) is not None:
        enters, yields = frame.f_code.co_name in _ENTERING, frame.f_code.co_flags & _YIELDS
        if enters or (yields and helpers):
            if any(_may_be_in_with(helper.f_code.co_filename, helper.f_lineno) for helper in helpers):
                break
            user, helpers = caller if enters else frame, []
        elif not yields:  # A manager's generator may delegate to others.
            if user.f_code.co_flags & _YIELDS:
                break
            helpers.append(frame)
        frame = caller
    return user


def _with_statements(file: str) -> list[ast.With | ast.AsyncWith] | None:
    """None if there is no source to tell from."""
    try:
        source = ast.parse("".join(linecache.getlines(file)))
    except SyntaxError:  # The file is being edited, or is no plain Python.
        return None
    return [node for node in ast.walk(source) if isinstance(node, ast.With | ast.AsyncWith)] if source.body else None


@cache
def _may_be_in_with(file: str, line: int) -> bool:
    """A function that is in none has nothing to end the block with, and so leaves it to its caller."""
    statements = _with_statements(file)
    return statements is None or any(node.lineno <= line <= (node.end_lineno or line) for node in statements)


@cache
def _may_yield_in_block(file: str, line: int) -> bool:
    """False only if the source shows a `with` statement at that line, and no `yield` in it."""
    statements = [node for node in _with_statements(file) or () if node.lineno <= line < node.body[0].lineno]
    inside = (node for statement in statements for node in ast.walk(statement))
    return not statements or any(isinstance(node, ast.Yield | ast.YieldFrom) for node in inside)


def _on_the_stack(entered: tuple[Block, ...]) -> Block | None:
    by_place = {block.place: block for block in entered if not block.yields}
    for place in map(_place, _callers()):
        if held := _in_generators.get(place):
            return held[-1]
        if place in by_place:
            return by_place[place]
    return None


def _callers() -> Iterator[FrameType]:
    """Innermost first. In a task it ends with the task, since what runs the event loop is no caller of it."""
    frame: FrameType | None = sys._getframe()
    in_task = False
    while frame is not None and (not in_task or frame.f_code.co_flags & (_AWAITS | _YIELDS)):
        yield frame
        in_task = in_task or bool(frame.f_code.co_flags & _AWAITS)
        frame = frame.f_back
