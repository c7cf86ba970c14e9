"""O519, which is Z204 and VD5 again. The cluster is down for a day, during which one machine's clock stands still. That node
and one other start first. Until two clocks agree, no daily limit may be asked, and no key work that has expired by the
right clock. The day passes by setting the two right clocks forward. --control: all three start together."""

import time

from lib.moves import CONTROL, Cluster, Refused, main, new_id, terms


def story(lab):
    lab.secure()
    for i in range(3):
        lab.clock(f"a{i}")
    cluster = Cluster(lab, "a").init().shop()
    zone = "UTC" if 1 < time.gmtime().tm_hour < 22 else "Asia/Tokyo"
    cluster.cli("account", "set", "card", "--limit", 300, "--currency", "usd", "--every", "day", "--zone", zone)
    key = cluster.cli(
        "key", "create", "guest", "--role", "agent", "--allow", "claim", "--namespace", "default", "--expires", "1h"
    ).stdout
    time.sleep(3)
    cluster.stop()
    lab.clock("a1", 86400)
    lab.clock("a2", 86400)
    cluster.start(*([0, 1, 2] if CONTROL else [0, 1]))
    cluster.book("other")
    time.sleep(3)

    def works(method, body, **how):
        try:
            return cluster.once(method, body, cluster.addrs[1], **how) is not None
        except Refused as refusal:
            print(refusal)
            return False

    def pays(task):
        claim = {"attempt": cluster.begin(task, "pay"), "claimId": new_id(), "intent": {"kind": "payment"}}
        claim |= {"provider": "bank", "amount": 300, "accounts": ["card"], "terms": terms("charge")}
        return 300 * works("Ledger/Claim", claim)

    expired_works, granted = works("Ledger/GetTask", {"task": "other"}, key=key), pays("first")
    if not CONTROL:
        cluster.start(2)
    cluster.whole()
    time.sleep(3)
    if (granted := granted + pays("second")) > 300 or expired_works:
        return f"a daily limit of 300 has granted {granted} within seconds; a key that expired 23 h ago works: {expired_works}"


main(story)
