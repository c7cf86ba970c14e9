"""What an adapter tells a protected tool about the call that a model made of it."""

from collections.abc import Callable
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any

from ._core.attempt import AttemptState
from ._core.turn import Member
from ._model import Performed


@dataclass
class ToolCall:
    attempt: AttemptState
    member: Member
    to_receipt: Callable[[Any], Any]
    """Makes what a tool returned fit to be stored, if it is one of the framework's own types."""
    from_receipt: Callable[[Any, object], Any]
    """The inverse. It is also given the plan of the protected function, which may be one that the tool calls."""
    effects: list[Performed] = field(default_factory=list)
    """The effects behind the tool's result."""
    cancelled: bool = False

    def may_have_ended_a_base(self) -> bool:
        return self.cancelled or any(e.claim.follows is not None or e.claim.unfounded for e in self.effects)


tool_call: ContextVar[ToolCall] = ContextVar("intentledger.tool_call")
