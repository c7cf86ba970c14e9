"""What a protected call can ask of the ledger: to make an effect, to cancel one or to keep one."""

from typing import NamedTuple

from .._gen.intentledger.v1 import ledger_pb as pb
from .effect import Effect


class Cancel(NamedTuple):
    token: str


class Keep(NamedTuple):
    token: str


Ask = Effect | Cancel | Keep


def turn_call(ask: Ask) -> pb.TurnCall:
    if isinstance(ask, Effect):
        return pb.TurnCall(claim=ask.request, unpriced=ask.price is not None)
    return pb.TurnCall(cancel=ask.token) if isinstance(ask, Cancel) else pb.TurnCall(keep=ask.token)


def is_change(ask: Ask) -> bool:
    """Whether it may cancel, replace, swap or amend an effect."""
    if not isinstance(ask, Effect):
        return isinstance(ask, Cancel)
    return ask.request.follows is not None or ask.request.if_differs not in (pb.IfDiffers.REFUSE, pb.IfDiffers.KEEP)


def failure(ask: Ask) -> pb.CallOutcome | None:
    """What the ledger is told of a call that failed. A failed keep leaves nothing to be made good."""
    if isinstance(ask, Effect):
        base = "" if ask.request.follows is None else ask.request.follows.token
        return pb.CallOutcome(end=pb.CallEnd.FAILED, intent=ask.request.intent, token=base)
    return pb.CallOutcome(end=pb.CallEnd.CANCEL_FAILED, token=ask.token) if isinstance(ask, Cancel) else None
