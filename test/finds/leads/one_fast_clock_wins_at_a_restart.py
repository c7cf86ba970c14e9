#!/usr/bin/env python3
"""One node of three has a clock that is 10 days ahead, and is rightly outvoted. All three are stopped, and started one by one.

For the 10 s until the third is up, the other two serve. One wrong clock must not drop a feed that is kept for 7 days,
pass a daily limit, or cancel a trip that is due in an hour. --control: the same restart, but the wrong node starts last. Needs cc.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from rig import CONTROL, PASSING, Cluster, Refused, main, wait_for


def story(lab):
    lab.clock("n0")
    c = Cluster(lab, "n").init().shop()
    c.cli("feed", "--keep", "7d")
    c.cli(
        "account",
        "set",
        "card",
        "--limit",
        300,
        "--currency",
        "usd",
        "--every",
        "day",
        "--zone",
        "UTC" if 1 < time.gmtime().tm_hour < 22 else "Asia/Tokyo",
    )
    lab.clock("n0", 10 * 86400)
    wait_for(lambda: "going by theirs" in lab.log("n0"), "the wrong clock to be outvoted")
    time.sleep(3)
    since = int(time.time() * 1000)

    def pays(task):
        try:
            return bool(
                c.book(task, "pay", kind="payment", provider="bank", accounts=["card"], terms={"currency": "usd"})
            )
        except Refused as refusal:
            if refusal.message.startswith("OVER_BUDGET") or refusal.code in PASSING:
                return False
            raise

    def rooms():
        count, cursor = 0, ""
        while True:
            page = c.call(
                "Review/ListSpending", {"provider": "hotel", "fromMs": since, "withEntries": True, "cursor": cursor}
            )
            count += sum(e["task"].startswith("erased-") for e in page.get("entries", []))
            if page.get("unreached"):
                raise RuntimeError("a partition did not answer")
            if not (cursor := page.get("nextCursor")):
                return count

    for n in range(20):
        c.book(f"erased-{n}")
        c.call("Review/CloseTask", {"task": f"erased-{n}", "retentionMs": 1})
    wait_for(lambda: all(c.erased(f"erased-{n}") for n in range(20)), "the erasures")
    if not pays("first") or pays("second") or rooms() != 20:
        raise RuntimeError("the limit or the feed does not work before the restart")
    time.sleep(6)
    c.stop()
    c.start(*([2, 1] if CONTROL else [0, 1]))
    time.sleep(3)
    twice = pays("third")
    try:
        c.book("trip")
        c.must_pay("trip", atMs=int(time.time() + 3600) * 1000)
    except Refused as refusal:
        print("the trip was refused:", refusal)
    time.sleep(7)
    c.start(0 if CONTROL else 2)
    time.sleep(8)
    left = rooms()
    for command in ["task", "history", "trip"], ["account", "show", "card"], ["spending", "--from", "40s"]:
        done = c.cli(*command, check=False)
        print(done.stdout + done.stderr)
    wrong = [f"spending has lost {20 - left} of 20 erased tasks' entries, which were seconds old"] * (left < 20)
    wrong += ["600 was granted in one day under a daily limit of 300"] * twice + [
        "a trip that is due in an hour is cancelled"
    ] * bool(c.closure("trip"))
    return "; ".join(wrong)


main(story)
