#!/usr/bin/env python3
"""A Vercel agent's refund waits for its approval. The job is delivered again, and this time the model only sends
the customer a mail, with a protected tool. The yes then comes.

Right: the refund is made, or the yes is told that it was not. In the control the second model only talks."""

from lib.rig import main


def scenario(rig):
    agent = rig.ts("agent", "delivered_again_and_mails")
    agent.expect("second")
    if agent.expect("yes")["ok"] and not rig.shop.made("trip", "refund") and not rig.listed("trip"):
        return "the yes is handed the second run's text, and nothing is refunded or listed"


main(scenario)
