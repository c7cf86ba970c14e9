"""Go: a worker calls `Client.Close`, as at a shutdown, at about the moment of a claim at an idempotent provider.
This is done 600 times, each with a client of its own. Each tool would refuse before it reads its token, and the
process lives on.

Right: nothing is charged, least of all after an error that says "the call was not sent". `--control`: `Release` ends
the attempts, at the same moments."""

import time

from lib.sdks import CONTROL, main


def scenario(rig):
    rig.cluster()
    provider = rig.provider()
    rig.go("serve").wait_for("serving")
    ended = rig.go("ending", "release" if CONTROL else "close").wait_for("ended", 150)
    time.sleep(8)
    orders = {entry["order"] for entry in provider.standing()}
    unsent = orders & set(ended["unsent"])
    return bool(
        orders
    ), f"the check charged {len(orders)} of 600 orders; {len(unsent)} of them were told that the call was not sent"


main(scenario)
