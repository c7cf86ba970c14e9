"""O605. O502 again. The cluster restarts with one clock a month fast, and another 8 s fast. No two agree, so every node answers
`unavailable` to the workers' key, which has a week left. No deadline may run meanwhile. --control: only the first clock is wrong."""

import time

from lib.moves import CONTROL, Cluster, Refused, main


def story(lab):
    lab.secure()
    for i in range(3):
        lab.clock(f"a{i}")
    cluster = Cluster(lab, "a").init().shop()
    rights = "--role", "agent", "--allow", "all", "--namespace", "default"
    key = cluster.cli("key", "create", "workers", *rights, "--expires", "7d").stdout
    cluster.book("trip")
    cluster.must_pay("trip", 20)
    time.sleep(3)
    cluster.stop()
    lab.clock("a2", 30 * 86400)
    lab.clock("a1", 0 if CONTROL else 8)
    cluster.start()
    end = time.monotonic() + 40
    while time.monotonic() < end:
        try:
            cluster.once("Ledger/GetTask", {"task": "trip"}, key=key)
            return None
        except Refused as refusal:
            if closure := cluster.closure("trip"):
                return f"the trip is cancelled by {closure['actor']}, and its worker has only been told: {refusal}"
        time.sleep(0.2)


main(story)
