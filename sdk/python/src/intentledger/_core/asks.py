"""What a protected call can ask of the ledger: to make an effect, to cancel one or to keep one."""

from dataclasses import dataclass

from .._gen.intentledger.v1 import ledger_pb as pb
from .._gen.intentledger.v1 import money_pb as pb_money
from .effect import Effect


@dataclass
class Cancel:
    token: str
    turn: pb.TurnRef | None = None


@dataclass
class Keep:
    token: str
    turn: pb.TurnRef | None = None


Ask = Effect | Cancel | Keep

_FOLLOW_UPS = pb_money.Purpose.CAPTURE, pb_money.Purpose.RELEASE, pb_money.Purpose.ADD, pb_money.Purpose.REFUND


def put_in_turn(ask: Ask, ref: pb.TurnRef | None) -> None:
    if isinstance(ask, Effect):
        ask.request.turn = ref
    else:
        ask.turn = ref


def turn_call(ask: Ask) -> pb.TurnCall:
    if isinstance(ask, Effect):
        return pb.TurnCall(claim=ask.request, unpriced=ask.price is not None)
    return pb.TurnCall(cancel=ask.token) if isinstance(ask, Cancel) else pb.TurnCall(keep=ask.token)


def is_follow_up(terms: pb_money.Terms | None) -> bool:
    return terms is not None and terms.purpose in _FOLLOW_UPS


def is_change(ask: Ask) -> bool:
    """Whether it may cancel, replace, swap or amend an effect."""
    if not isinstance(ask, Effect):
        return isinstance(ask, Cancel)
    if is_follow_up(ask.request.terms):
        return True
    return ask.request.follows is not None or ask.request.if_differs not in (pb.IfDiffers.REFUSE, pb.IfDiffers.KEEP)


def failure(ask: Ask) -> pb.CallOutcome | None:
    """What the ledger is told of a call that failed. A failed keep leaves nothing to be made good."""
    if isinstance(ask, Effect):
        base = "" if ask.request.follows is None else ask.request.follows.token
        return pb.CallOutcome(end=pb.CallEnd.FAILED, intent=ask.request.intent, token=base, terms=ask.request.terms)
    return pb.CallOutcome(end=pb.CallEnd.CANCEL_FAILED, token=ask.token) if isinstance(ask, Cancel) else None
