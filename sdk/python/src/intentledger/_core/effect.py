"""A protected call as its caller asked for it."""

import copy
from dataclasses import dataclass, replace

from .._gen.intentledger.v1 import ledger_pb as pb
from .._model import Claim, IfDiffers, Intent
from ..errors import Differs


@dataclass(frozen=True)
class Effect:
    intent: Intent
    request: pb.ClaimRequest
    if_differs: IfDiffers
    finish: bool
    needs_token: bool
    """No call can be made at its provider without the token."""

    def follows(self, how: pb.Succession) -> str | None:
        """The token of the effect that it follows in that way."""
        follows = self.request.follows
        return follows.token if follows is not None and follows.how == how else None

    def following(self, token: str | None) -> "Effect":
        """The same call in place of another effect, in the way that `if_differs` says, or of none."""
        request = copy.copy(self.request)
        request.follows = None if token is None else replacing(token, self.if_differs)
        return replace(self, request=request)

    def displaces(self, held: Claim, step: str) -> bool:
        """Whether it takes the place of an effect that differs from it.

        A call that names its base yields to a successor that another step gave it, since that change came first.
        """
        return self.if_differs in ("replace", "swap") and (self.request.follows is None or held.step == step)


def replacing(token: str, if_differs: IfDiffers) -> pb.Follows:
    return pb.Follows(token=token, how=pb.Succession.SWAP if if_differs == "swap" else pb.Succession.REPLACE)


def differs(held: Claim) -> Differs:
    why = "but an effect that it needs has gone" if held.unfounded else "with another provider, request or amount"
    return Differs(
        f"DIFFERS: {held.intent.kind!r} is already committed at {held.provider!r} under token "
        f"{held.token}, {why}; keep or replace it",
        [held],
    )
