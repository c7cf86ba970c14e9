#!/usr/bin/env python3
"""A job is delivered twice, so it asks twice to charge 300. The person says no to the second question.
A late yes to the first one then comes.

Right: nothing is paid. In the control both answers are to one question."""

from lib.rig import main


def scenario(rig):
    agent = rig.ts("agent", "asked_twice")
    agent.expect("no")
    agent.expect("yes")
    if paid := rig.shop.paid("trip"):
        return f"{paid} is paid after the person's no to that very call"


main(scenario)
