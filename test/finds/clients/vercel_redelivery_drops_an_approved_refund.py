#!/usr/bin/env python3
"""A refund waits for its approval. The job is delivered again, and this time its model only talks. Then the yes comes.

Right: 80 is refunded, or the yes is refused. The control has no second delivery."""

from lib.rig import main


def scenario(rig):
    yes = rig.ts("agent", "delivered_again").expect("yes")
    if yes["ok"] and not rig.shop.made("trip", "refund") and not rig.listed("trip"):
        return f"the yes is handed {yes['result']!r}, and nothing is refunded or listed"


main(scenario)
