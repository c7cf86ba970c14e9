"""A worker on the first release's SDK is handed the check of a pending effect. It has no way to say "pending", so
the effect becomes final.

The nodes are of this release. One worker of `hotels` has not been upgraded yet. An agent on the new SDK swaps its
room for one that the hotel has only accepted. The hotel later turns that down. An upgraded worker, whose search
returns `Pending`, serves beside the old one. That is done in 8 trips. C48: a swap cancels the old effect only once
the new one is final, and if the new call fails the old stands.

Right: while the hotel has not decided, the old room stands and the agent is not told "done". The nodes can tell an
old worker by its polls. Wrong: the old worker's true EXISTS counts as final. The old room is cancelled, and the
traveller is left with none. --control: both workers are upgraded."""

from lib.fleet import Fleet
from lib.rig import CONTROL, Cluster, main, need

SERVE = """
def cancel(claim):
    undo(claim.token)
    return il.Finding("cancelled")
hotels = il.Provider("hotels", check=il.checks.lookup(search), cancel=cancel, late_call_bound=60)
ledger.set_provider(hotels)
ledger.serve(hotels)
"""
OLD = "search = lambda claim: find(claim.token)\n"
NEW = """
def search(claim):
    sale = find(claim.token)
    return il.Pending(sale) if sale and sale["open"] else sale
"""
AGENT = """
from concurrent.futures import ThreadPoolExecutor
def travel(trip):
    def stay(attempt, hotel, open, **how):
        def call(grant):
            sale = sell(grant.token, trip=trip, hotel=hotel, open=open)
            return il.Pending(sale) if open else sale
        return attempt.perform(il.Intent("lodging"), call, provider="hotels", request=hotel, **how).token
    ledger.run(trip, "book", lambda attempt: stay(attempt, "Harbour", False))
    try:
        ledger.run(trip, "change", lambda attempt: stay(attempt, "Station", True, if_differs="swap"), patience=20)
        return "done"
    except il.Parked:
        return "parked"
print(list(ThreadPoolExecutor(8).map(travel, [f"trip-{i}" for i in range(8)])))
"""


def scenario(binary):
    c = Cluster(binary, secure=False).found()
    fleet = Fleet(c)
    fleet.serve(NEW + SERVE if CONTROL else OLD + SERVE, old=not CONTROL)
    fleet.serve(NEW + SERVE)
    print("the agents were told:", fleet.run(AGENT, seconds=200).splitlines()[-1])
    need(sum(sale["open"] for sale in fleet.sales()) == 8, "the new rooms were not asked for")
    kept = {sale["trip"] for sale in fleet.sales() if not sale["open"]}
    return len(kept) < 8 and f"{8 - len(kept)} of 8 travellers lost their room for one that the hotel has not confirmed"


main(scenario)
