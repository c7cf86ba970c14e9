"""U605. A task holds exclusive nights 3 to 5, and is closed with a period of 1 s. It stays, so the operator states that
lodging's spans are days, as the manual says. The task must then be erased. --control: the unit is stated before the close."""

import time

from desk import CONTROL, Cluster, main

STATE = ["retention", "set", "none", "--span", "lodging=days"]


def story(lab):
    cluster = Cluster(lab, "a").init().shop()
    cluster.book("trip", intent={"kind": "lodging", "subject": "room 7", "span": {"from": 3, "to": 5}}, exclusive=True)
    if CONTROL:
        cluster.tool(*STATE)
    time.sleep(3)
    cluster.tool("task", "close", "trip", "--keep", "--retention", "1s")
    time.sleep(8)
    cluster.tool(*STATE)
    for _ in range(40):
        if cluster.erased("trip"):
            return None
        time.sleep(1)
    late = time.time() - int(cluster.closure("trip")["shrinksAtMs"]) / 1000
    return f"the task is whole {late:.0f} s after the time at which it says that it shrinks"


main(story)
