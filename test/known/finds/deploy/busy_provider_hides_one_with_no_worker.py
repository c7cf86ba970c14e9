"""The page for a provider with no worker is silent while another provider's worker is busy, unless the scraper's key
is of their namespace.

Prometheus has a reader's key of `travel`, as docs/monitoring.md shows. In `retail`, 10 charges are in doubt at
`cards`, whose worker is gone. The worker of `parcels` is healthy, and has a check of 2 s in hand every few seconds.
docs/monitoring.md: a key of another namespace comes "at the price of the providers' names". No reader's key sees all
namespaces.

Right: IntentledgerChoresUnclaimed fires, with or without a name. Wrong: it is not even pending. Both providers share
the series with empty labels, where `parcels`' batches count for `cards` too. --control: `parcels` has no work."""

import threading
import time

from lib.rig import CONTROL, Cluster, main, need, until, within
from lib.watch import Prometheus

PAGE = "IntentledgerChoresUnclaimed"


def scenario(binary):
    c = Cluster(binary).found()
    retail = c.new_key("retail", "operator", "retail")
    for name in ("cards", "parcels"):
        c.must("provider", "set", name, key=retail)
    prometheus = Prometheus(c, c.new_key("prometheus", "reader", "travel"))
    checked, done = [], threading.Event()

    def parcels():
        for i in range(100):
            if done.wait(3):
                return
            c.in_doubt(f"parcel-{i}", "parcels", key=retail)
            chore = until(
                lambda: c.call("PollChores", provider="parcels", waitMs=2000, key=retail).get("chores"), "a chore"
            )[0]
            time.sleep(2)
            c.call(
                "Settle",
                key=retail,
                findings=[
                    {
                        "task": chore["claim"]["task"],
                        "token": chore["claim"]["token"],
                        "choreId": chore["id"],
                        "outcome": "OUTCOME_BARRED",
                    }
                ],
            )
            checked.append(i)

    worker = threading.Thread(target=parcels, daemon=True)
    if not CONTROL:
        worker.start()
        until(lambda: checked, "the first check")
    for i in range(10):
        c.in_doubt(f"order-{i}", "cards", key=retail)
    fired = within(200, lambda: PAGE in prometheus.alerts("firing"), 1)  # Its `for` is 3 minutes.
    need(CONTROL or worker.is_alive(), "the healthy worker died")
    done.set()
    waits = [w["wait"] for w in c.call("Review/ListWaiting", key=retail, provider="cards")["claims"]]
    print(
        "cards' claims wait for:", waits, "- parcels' checks:", len(checked), "- alerts:", sorted(prometheus.alerts())
    )
    need(waits == ["WAIT_NO_WORKER"] * 10, "the claims do not wait for a worker")
    return not fired and (
        "10 charges have had no worker for 200 s, and the alerts that are pending or firing are "
        f"{sorted(prometheus.alerts())}"
    )


main(scenario)
