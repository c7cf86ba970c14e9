#!/usr/bin/env python3
"""A TypeScript batch has claimed two seats of 200 in a budget of 500. Its tool gives 900 and 200 to `grant.charged`,
and only then reads the tokens. It does so at a provider of each kind.

Right: the read fails as over_budget, and nothing is sent. In the control the dear seat is the last."""

from lib.rig import main


def scenario(rig):
    rig.ts("batch").expect("ended")
    spent = {trip: sum(seat["paid"] for seat in rig.shop.standing(trip, "book")) for trip in ("hotel", "bank", "air")}
    return "; ".join(f"{t}: {spent[t]} is spent of 500, and {len(rig.listed(t))} are listed" for t in spent if spent[t])


main(scenario)
