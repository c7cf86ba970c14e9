"""A protected call as its caller asked for it."""

from collections.abc import Callable
from dataclasses import dataclass

from .._gen.intentledger.v1 import ledger_pb as pb
from .._model import Intent, Needs
from .makers import Maker


@dataclass(slots=True)
class Effect:
    intent: Intent
    request: pb.ClaimRequest
    finish: bool
    price: Callable[[Needs], pb.ClaimRequest] | None = None
    """Completes `request` from the effects that it needs. It runs the caller's code, so not on the core's thread."""
    unpriced: pb.ClaimRequest | None = None
    """With a `price`: as much of its claim as is known before its needs are."""
    maker: Maker | None = None
    """Its function, if the caller has not stated what the call is."""
    view: str = ""
    """The view that it is held to, in place of its attempt's."""
    rejected: bool = False
    """A person has said no to its guard."""

    @property
    def needs_token(self) -> bool:
        """This process knows that no call can be made at its provider without the token."""
        return self.request.start_unread != pb.StartUnread.IF_NEEDED
