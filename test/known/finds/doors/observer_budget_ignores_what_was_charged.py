"""Observe-only: the replay drops the actual amount, so its verdicts on budgets are wrong.

A trip's budget is 1,000. A room is claimed at 300, and the hotel charges 900, which the tool sets in
`grant.charged`. A flight of 500 follows. Protection refuses the flight as over budget. The observer counts it as
`granted`, so a fleet learns of the refusal only once it has switched.

Right: the flight is `over_budget`. `--control` makes the same calls under protection."""

from lib.rig import CONTROL, main, with_python

with_python()
import intentledger as il
from lib.pykit import fencing, shop, verdicts


def scenario(rig):
    rig.cluster()
    rig.shop()
    seller, counts = fencing("seller"), {}

    @il.protect(provider=seller, intent=lambda kind: il.Intent(kind), budget="travel", amount=lambda quoted: quoted)
    def buy(grant, kind, quoted, actual):
        grant.charged = actual
        return shop("sell", key=grant.token)

    with il.Ledger(observe_only=not CONTROL) as ledger:
        ledger.set_provider(seller)
        ledger.set_task("trip-1", budgets={"travel": 1000})
        try:
            ledger.run("trip-1", "book", lambda _: [buy("lodging", 300, 900), buy("flight", 500, 500)])
        except il.OverBudget:
            counts = {"granted": 1, "over_budget": 1}
        if not CONTROL:
            counts = verdicts(ledger, 2)
    print(counts)
    return None if counts == {"granted": 1, "over_budget": 1} else f"the verdicts are {counts}"


main(scenario)
