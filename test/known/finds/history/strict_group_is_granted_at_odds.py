"""An attempt books Ann's seat and dies. Its retry sends one ClaimAll of strict claims: Ann's slot with another
request, and a seat for Bob. Each member "is judged as if the others came first", and a strict attempt that is handed
an inherited effect with `differs` is DRIFT for every kind until it has accounted for it.

Right: Bob's seat is not granted. With --control the same two claims are sent one by one."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from story import CONTROL, check, granted, main, new_id, room, why


def story(cluster, api, task):
    api.book(api.begin(task, "seats").attempt, room("ann", kind="seat"), request=b"morning flight", strict=True)
    retry = api.begin(task, "seats", takeover=True).attempt
    claims = [
        dict(
            attempt=retry,
            claim_id=new_id(),
            intent=room(name, kind="seat"),
            provider="inn",
            request=b"evening flight",
            strict=True,
        )
        for name in ("ann", "bob")
    ]
    if CONTROL:
        ann, bob = (api.answer("Claim", **claim) for claim in claims)
    else:
        group = api.answer("ClaimAll", claims=claims)
        ann, bob = (group, group) if why(group) else group.claims
    check(why(ann) or ann.differs, "Ann's seat should differ")
    return not granted(
        bob
    ), f"Ann's seat {why(ann) or 'differs'}, and Bob's on the evening flight is {why(bob) or 'granted'}"


main(story)
