"""Go: the context of `Run` reaches its deadline while the Claim is on the way, at an idempotent provider. Nothing is
killed, and no node fails. For 15 s, 100 attempts at a time ask for a charge just before their deadline. Each tool
would refuse before it reads its token.

Right: nothing is charged, since the worker is alive and can give the grant back. `--control`: the same deadlines are
only `Perform`'s."""

import time

from lib.sdks import CONTROL, Broken, main


def scenario(rig):
    rig.cluster()
    provider = rig.provider()
    rig.go("serve").wait_for("serving")
    worker = rig.go("deadlines", "call" if CONTROL else "step")
    ended = worker.wait_for("ended", 90)
    if not ended["late"]:
        raise Broken("no run reached its deadline")
    time.sleep(5)
    fenced = {event["order"] for event in worker.all("fenced")}  # A lease that a busy host lost is another matter.
    orders = {entry["order"] for entry in provider.standing()} - fenced
    return bool(orders), (
        f"{ended['late']} of {ended['runs']} runs reached their deadline, and {len(fenced)} were fenced; "
        f"the check charged {len(orders)} others, "
        f"and in {len(orders - set(ended['started']))} of those the Call never started"
    )


main(scenario)
