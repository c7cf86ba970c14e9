"""TypeScript. `performAll` pays two people at an idempotent provider with `keysPerItem`. The tool finds that both
accounts are frozen, and answers each item with an Error. It has read no token, and sent nothing.

Right: nobody is paid, since a call that fails with its token unread is never sent by a check. `--control`: the tool
throws the first of those errors, in place of returning them."""

import time

from lib.rig import CONTROL, main


def scenario(rig):
    rig.cluster()
    provider = rig.provider()
    rig.ts("serve").wait_for("serving")
    worker = rig.ts("batch_unread", "thrown" if CONTROL else "per-item")
    worker.wait_for("ended", 60)
    time.sleep(2)
    paid = [(entry["payee"], entry["by"]) for entry in provider.standing()]
    return bool(
        paid
    ), f"the tool refused both payouts, the provider has paid {paid}, and the caller saw {worker.events}"


main(scenario)
