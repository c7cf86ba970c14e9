"""A protected call as its caller asked for it."""

from dataclasses import dataclass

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


def differs(held: Claim) -> Differs:
    return Differs(
        f"DIFFERS: {held.intent.kind!r} is already committed at {held.provider!r} under token "
        f"{held.token}, with another provider, request or amount; keep or replace it",
        [held],
    )
