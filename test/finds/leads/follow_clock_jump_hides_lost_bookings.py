#!/usr/bin/env python3
"""The clock of the machine that runs `standby follow` is an hour ahead for 2 s, and is then put right. All nodes' clocks are right.

Later `follow` dies, twenty rooms are booked, and the first cluster is lost. The standby's lag must show that, and `promote`
must name a time before those bookings. --control: the clock never jumps. Needs cc.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from rig import CONTROL, Cluster, main


def story(lab):
    first, second = Cluster(lab, "a").init().shop(), Cluster(lab, "b")
    lab.clock("follow-b")
    follow = second.stand_by(first).follow(first)
    lab.clock("follow-b", 0 if CONTROL else 3600)
    time.sleep(2)
    lab.clock("follow-b")
    time.sleep(5)
    follow.kill()
    follow.wait()
    stopped, booked = time.time(), {}
    for n in range(20):
        first.book(f"trip-{n}")
        booked[f"trip-{n}"] = time.time()
        time.sleep(0.5)
    first.kill()
    lag = int(second.call("Admin/Status").get("behindMs", 0)) / 1000
    print(f"follow has been dead for {time.time() - stopped:.0f} s, and the standby says that it is {lag:.1f} s behind")
    print("now:", time.strftime("%F %T", time.gmtime()), "UTC\n" + second.promote().stdout)
    whole_before = int(second.call("Admin/Status")["origin"]["arrival"]["wholeBeforeMs"]) / 1000
    second.release()
    hidden = [
        trip
        for trip, at in booked.items()
        if at < whole_before and not second.call("Ledger/ListEffects", {"task": trip}).get("effects")
    ]
    if hidden:
        again = sum(
            second.claim(second.begin(trip, "stay"))["claim"]["state"] == "CLAIM_STATE_CLAIMED" for trip in hidden
        )
        return (
            f"the lag read {lag:.1f} s, and promote names a time {whole_before - stopped:.0f} s after the last copy. "
            f"{len(hidden)} of 20 bookings from before it are missing, and {again} are granted again"
        )


main(story)
