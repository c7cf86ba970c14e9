"""A charge from before the upgrade is not listed when a room is added. A close must not refund it while its room
stands, either.

Under d979f05 two trips have a room, and a charge that needs the intent "lodging". All else happens at level 2. One
trip gains a second room. In the other a night is added, and the trip is closed with --cancel; the hotel will not
cancel. CHANGELOG: "`task close --cancel` refunds a charge only after its bookings have gone". docs/protocol.md: an
added effect "leaves the claim unfounded".

Right: the first charge is listed, and the second is not refunded.   --control: the charges are made after the
upgrade."""

import time

from lib.rig import CONTROL, Cluster, b64, main
from lib.upgrade import chore, release, roll


def scenario(new):
    c = Cluster(release(), secure=False).found("--partitions", "3")
    for name in ("hotels", "cards"):
        c.must("provider", "set", name)

    def make(task, step, provider, intent, amount, **more):
        attempt = c.begin(task, step)
        token = c.insist(
            "Claim", attempt=attempt, claimId="c", provider=provider, intent=intent, amount=amount, **more
        )["claim"]["token"]
        c.insist("Commit", attempt=attempt, token=token, receipt=b64("ok"))
        c.insist("Finish", attempt=attempt, **({"leaveUnfounded": True} if "follows" in more else {}))
        return token

    if CONTROL:
        roll(c, new)
    ann = {"kind": "lodging", "subject": "ann"}
    for task in ("added", "closed"):
        room = make(task, "book", "hotels", ann, 300)
        charge = make(task, "pay", "cards", {"kind": "payment"}, 300, needs=[{"intent": {"kind": "lodging"}}])
    if not CONTROL:
        roll(c, new)
    make("added", "more", "hotels", {"kind": "lodging", "subject": "bob"}, 200)
    make("closed", "night", "hotels", ann, 400, follows={"token": room, "how": "SUCCESSION_AMEND"})
    c.must("task", "close", "closed", "--cancel", "--note", "ill", "--no-wait")
    job = chore(c, "hotels", "CANCEL")
    c.insist(
        "Settle", findings=[dict(task="closed", token=job["claim"]["token"], choreId=job["id"], outcome="OUTCOME_KEPT")]
    )
    time.sleep(1)
    refunded = "CANCELLING" in c.insist("Review/FindClaim", token=charge)["claim"]["state"]
    unlisted = not c.insist("GetTask", task="added").get("open")
    return (refunded or unlisted) and (
        f"the charge of a room that stands is being refunded: {refunded}; an added room is unpaid and "
        f"unlisted: {unlisted}"
    )


main(scenario)
