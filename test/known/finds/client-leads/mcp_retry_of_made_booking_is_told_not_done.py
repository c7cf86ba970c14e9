"""MCP proxy: the hotel books, and the proxy is killed before the answer. The provider has no check, and `wait` is 10
s. A new proxy is asked the same at once, so it waits for the lease and then for the claim.

Right: the agent hears that the earlier call is not settled, or not to try an alternative. A bare "Not done:" is
wrong, since the room stands. In the control the retry comes after the lease has run out."""

import time

from lib.pysdk import rig
import hotel


def scenario():
    with rig.Cluster() as cluster:
        books = cluster.folder / "books.db"
        config = hotel.config(books, task="trip-9", wait="10s")
        del config["providers"]["hotel"]["check"]
        first, second = rig.Host(cluster, config), rig.Host(cluster, config)
        first.begin("book", hotel="slow", guest="ada")
        rig.need(rig.until(lambda: hotel.standing(books), 20), "the hotel did not book")
        first.process.kill()
        time.sleep(8 if rig.CONTROL else 0)
        answer = second.call("book", hotel="slow", guest="ada")
        rig.need(answer, "the retry was not answered")
        told = rig.text(answer)
        print(told)
        if told.startswith("Not done") and not any(word in told for word in ("alternative", "settled", "unknown")):
            return f"the hotel has {hotel.standing(books)}, and the retry was told {told!r}"


rig.main(scenario)
