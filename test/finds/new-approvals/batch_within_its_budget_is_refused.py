#!/usr/bin/env python3
"""A TypeScript batch has claimed two seats of 200 in a budget of 500. Its tool gives 400 and 50 to `grant.charged`,
and then reads the tokens.

Right: both are booked, since 450 fits. In the control the cheap seat is the first."""

from kit import main


def scenario(rig):
    end = rig.ts("quotes").expect("ended")
    if len(rig.shop.standing("trip", "book")) != 2:
        return f"no seat is booked: {end.get('error')}"


main(scenario)
