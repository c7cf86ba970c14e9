"""A retry whose amendment is refused over the room that it inherits is still granted the charge.

1. An attempt books a room at 300, which the hotel has only accepted (pending), and dies. 2. The retry sends a strict
claim that amends that room to 450. It is CONFLICT, since a pending effect cannot be amended. 3. It sends a strict
claim for the charge of 450.

Right: DRIFT, since a strict claim was "refused over that effect as CONFLICT". In the control, step 2 is a plain
claim that overlaps the room."""

from lib.core import rig

TASK = "trip"


def scenario(control):
    with rig.cluster() as (_, api):
        first = api.begin(TASK, "book")
        room = api.grant(first, "lodging", span=(1, 4), amount=300, strict=True)
        api.must("Commit", attempt=first, token=room, receipt=rig.b64(b"accepted"), pending=True)
        retry = api.begin(TASK, "book", takeover=True)
        follows = {} if control else dict(follows=dict(token=room, how="SUCCESSION_AMEND"))
        longer = api.claim(retry, "lodging", span=(1, 6), amount=450, strict=True, **follows)
        if rig.why(longer) != "CONFLICT":
            raise rig.RigBroke(f"the longer stay got {longer}")
        charge = api.claim(retry, "payment", amount=450, strict=True)
        return (
            bool(charge.get("granted")),
            (
                "the longer stay is CONFLICT over the inherited room of 300, and the charge of 450 is "
                f"{rig.why(charge) or 'granted'}"
            ),
        )


rig.main(__doc__, scenario)
