"""U501. A cluster with an agent's key that has long expired is restored. The operator confirms each key that `key list` shows
as suspended, and releases the hold. A trip that is not paid within 5 s must then be cancelled. --control: that key has not expired."""

import time

from lib.moves import CONTROL, Cluster, main


def story(lab):
    lab.secure()
    cluster = Cluster(lab, "a").init().shop()
    for name, life in {"last-quarter": "90d" if CONTROL else "2s", "this-quarter": "90d"}.items():
        cluster.cli("key", "create", name, "--role", "agent", "--allow", "claim", "--expires", life)
    time.sleep(3)
    cluster.back_up()
    cluster = cluster.lose_and_restore()
    suspended = [row.split()[0] for row in cluster.tool("key", "list").stdout.splitlines() if "suspended" in row]
    cluster.tool("key", "confirm", *suspended)
    cluster.release()
    cluster.tool("key", "list")
    cluster.must_pay("trip", 5)
    cluster.book("trip")
    end = time.monotonic() + 40
    while not cluster.closure("trip"):
        if time.monotonic() > end:
            print(cluster.call("Admin/Status").get("warnings"))
            return "no key shows as suspended, and a deadline of 5 s has not passed after 40 s"
        time.sleep(0.5)


main(story)
