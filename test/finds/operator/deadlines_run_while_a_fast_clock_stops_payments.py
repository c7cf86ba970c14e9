"""A check for the fix of O519, which hides this case.
One node's clock is an hour fast. All three restart, and one of the others comes 40 s late. Until then no payment
is granted on the company's card, though its limit has no period. Either they must be, or the trips' deadlines of 30 s must
stand still. --control: the clock is right."""

import time

from lib.moves import CONTROL, Cluster, Refused, b64, main, terms


def story(lab):
    lab.clock("a0", wall=0 if CONTROL else 3600)
    cluster, trips = Cluster(lab, "a").init().shop(), [f"trip-{n}" for n in range(10)]
    cluster.cli("account", "set", "card", "--limit", 100000, "--currency", "usd")
    time.sleep(3)
    for trip in trips:
        cluster.must_pay(trip, 30)
        cluster.book(trip)
    cluster.stop()
    cluster.start(0, 1)
    unpaid, end, answers = {trip: cluster.begin(trip, "pay") for trip in trips}, time.monotonic() + 40, set()
    claim = {"claimId": "1", "intent": {"kind": "payment"}, "provider": "bank", "amount": 300, "accounts": ["card"]}
    while time.monotonic() < end:
        for trip, attempt in list(unpaid.items()):
            try:
                token = cluster.once(
                    "Ledger/Claim", claim | {"attempt": attempt, "terms": terms("charge")}, cluster.addrs[1]
                )["claim"]["token"]
                cluster.call(
                    "Ledger/Commit", {"attempt": attempt, "token": token, "receipt": b64("ch"), "finish": True}
                )
                del unpaid[trip]
            except Refused as refusal:
                answers.add(str(refusal).replace(trip, "")[:130])
        time.sleep(1)
    print("what the workers heard:", *answers, sep="\n  ")
    cluster.start(2)
    if cancelled := sum(bool(cluster.closure(trip)) for trip in trips):
        return f"the ledger put every payment off for its clocks, and then cancelled {cancelled} of 10 trips as unpaid"


main(story)
