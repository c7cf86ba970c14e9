"""A check for the fix of O519, which hides this case.
One node's clock is ten days fast, and is outvoted. All three restart, and one of the others is late. A key with a
week left must not be refused as expired by the node whose clock is right. --control: all three start together."""

import time

from lib.moves import CONTROL, Cluster, Refused, main


def story(lab):
    lab.secure()
    lab.clock("a0", wall=10 * 86400)
    cluster = Cluster(lab, "a").init().shop()
    time.sleep(3)
    key = lab.run(
        "key",
        "create",
        "workers",
        "--role",
        "agent",
        "--allow",
        "claim",
        "--namespace",
        "default",
        "--expires",
        "168h",
        "--addr",
        cluster.addrs[1],
    ).stdout
    cluster.stop()
    cluster.start(*([0, 1, 2] if CONTROL else [0, 1]))
    cluster.book("trip")
    time.sleep(3)
    try:
        cluster.once("Ledger/GetTask", {"task": "trip"}, cluster.addrs[1], key)
    except Refused as refusal:
        if refusal.code == "unauthenticated":
            return f"a week early, the node with the right clock gives a final refusal: {refusal}"


main(story)
