"""A room of 1,000 waits for an exclusive slot from before midnight, and is granted after it. It must count on the
new day, so a second room of 1,000 is then over the daily limit of 1,000. It needs cc, to give the nodes clocks of
their own.

In the control the claim is sent after midnight."""

import concurrent.futures
import struct
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import plain

ROOM = plain.intent("lodging", "ann", (1, 3))
LEAD_S = 30


def scenario(api):
    cluster, midnight = api.cluster, time.time() + LEAD_S
    shim, dial = cluster.folder / "shim.so", cluster.folder / "dial"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", shim, Path(plain.__file__).parents[2] / "leads/lib/clock_shim.c"], check=True
    )
    dial.write_bytes(struct.pack("qq", int(-midnight % 86_400 * 1e9), 0))
    cluster.found(4, wrapper=["env", f"LD_PRELOAD={shim}", f"CLOCK_DIAL={dial}"])
    api.must("Review/SetAccount", name="card", limit=1000, currency="usd", period="PERIOD_DAY")
    holder, waiter = api.begin("holder", "book"), api.begin("waiter", "book")
    held = api.grant(holder, ROOM, 1, exclusive=True)
    assert time.time() < midnight - 3, "the evening's work took too long"
    time.sleep(midnight - time.time() + (1 if plain.CONTROL else -2))
    with concurrent.futures.ThreadPoolExecutor() as pool:
        waiting = pool.submit(api.grant, waiter, ROOM, 1000, exclusive=True, accounts=["card"], wait_ms=20_000)
        time.sleep(midnight + 3 - time.time())
        api.must("Fail", attempt=holder, token=held, declined=True)
        assert int(api.find(waiting.result())["claimedAtMs"]) % 86_400_000 < 60_000, (
            "it was not granted just after midnight"
        )
    used = api.used("card")
    second = plain.gist(api.claim(api.begin("third", "book"), plain.intent("lodging"), 1000, accounts=["card"]))
    return second == "granted", f"after a grant of 1000 the new day has used {used}; another 1000 is {second}"


plain.main(scenario, found=False)
