"""Ann's room stands. One ClaimAll asks for Bob's room, and for a fee that needs all lodging. A need by intent "names
all the claims that hold an overlapping slot", each must be COMMITTED, and each member "is judged as if the others
came first". The hotel declines Bob's room.

Right: the fee is UNMET, or else it is unfounded once Bob's room has failed. With --control the same two claims are
sent one by one."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from story import CONTROL, granted, main, new_id, room, why


def story(cluster, api, task):
    attempt = api.begin(task, "hotel").attempt
    api.book(attempt, room("ann"))
    claims = [
        dict(attempt=attempt, claim_id=new_id(), provider="inn", intent=room("bob")),
        dict(
            attempt=attempt,
            claim_id=new_id(),
            provider="inn",
            intent=dict(kind="fee"),
            needs=[dict(intent=dict(kind="lodging"))],
        ),
    ]
    if CONTROL:
        bob, fee = (api.answer("Claim", **claim) for claim in claims)
    else:
        group = api.answer("ClaimAll", claims=claims)
        bob, fee = (group, group) if why(group) else group.claims
    if not granted(fee):
        return True, f"the fee is {why(fee)}"
    api.call("Fail", attempt=attempt, token=bob.claim.token, declined=True)
    paid = api.call("Commit", attempt=attempt, token=fee.claim.token, receipt=b"fee", finish=True)
    return bool(paid.claim.unfounded), (
        f"the fee is granted while Bob's room is CLAIMED, on {[c.intent.subject for c in fee.needs]} alone; after "(
            f"the decline it is {paid.claim.state}, unfounded: {bool(paid.claim.unfounded)}, finished: "
            f"{bool(paid.finished)}"
        )
    )


main(story)
