"""A retry that is at odds with its inherited room is granted the charge, if both claims are in one ClaimAll.

1. An attempt books the Harbour at 300, and is released.
2. The retry sends two strict claims in one group: that very slot but the Station at 450, and then a charge of 450.

Right: each member "is judged as if the others came first". The first is handed the Harbour with `differs`, which puts
the attempt at odds with it, so the charge is DRIFT, and nothing is granted.
The control sends the same two claims one after the other."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import rig

TASK = "trip"


def scenario(control):
    with rig.cluster() as (_nodes, api):
        first = api.begin(TASK, "book")
        api.book(first, "lodging", "ann", amount=300, request=rig.b64(b"Harbour"))
        api.must("Release", attempt=first)
        retry = api.begin(TASK, "book")
        claims = [
            dict(
                attempt=retry,
                claim_id=rig.new_id(),
                provider="inn",
                strict=True,
                amount=450,
                intent=dict(kind=kind, subject="ann"),
                request=rig.b64(b"Station"),
            )
            for kind in ("lodging", "payment")
        ]
        if control:
            room, charge = (api.ask("Claim", **claim) for claim in claims)
        else:
            answer = api.ask("ClaimAll", claims=claims)
            room, charge = answer.get("claims", [None, answer])
        if (room is not None and not room.get("differs")) or rig.why(charge) in rig.TRANSIENT:
            raise rig.RigBroke(f"the room: {room}; the charge: {charge}")
        if charge.get("granted"):
            return (
                True,
                "the retry was handed the Harbour with differs, and was granted the charge for the Station beside it",
            )
        return False, f"the charge is {rig.why(charge)}"


rig.main(__doc__, scenario)
