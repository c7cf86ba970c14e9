#!/usr/bin/env python3
"""A job is delivered twice, so it asks twice to charge 300. The person says yes to the first, and the card is declined.
They then say no to the second. The queue retries the job with the yes, and this time the card would pay.

Right: nothing is paid. In the control both answers are to one question."""

from lib.rig import main


def scenario(rig):
    declines = [True]
    rig.shop.declines = lambda call: call["purpose"] == "charge" and declines and declines.pop()
    agent = rig.ts("agent", "no_after_a_declined_yes")
    for run in "yes", "no", "retry":
        agent.expect(run)
    if paid := rig.shop.paid("trip"):
        return f"{paid} is paid after the person's no to that very call"


main(scenario)
