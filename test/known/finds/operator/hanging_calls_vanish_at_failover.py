"""After a change of leader, `claims` leaves out calls that hang, and says that its list is complete.

24 live attempts with leases of ten minutes each have a call that has run for 70 s, and `claims` lists all 24. One
node is then stopped with SIGTERM, as in a rolling restart, and `claims` is run at another every quarter of a second.
docs/review.md: the list has "every call of over a minute". review.proto: "Each partition's part is linearizable".

Right: every list that exits with 0 has all 24. One that lacks some names their partitions, and exits with 1. Wrong:
for about 5 s the calls of the stopped node's partitions are missing, with exit code 0, and `calls_hanging` drops.
With --control no node is stopped."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from rig import CONTROL, Cluster, json, main, need, time, until


def scenario(binary):
    with Cluster(binary) as c:
        c.found()
        c.must("provider", "set", "hotels")
        tokens = {c.claim(c.begin(f"trip-{i}")) for i in range(24)}

        def listed():
            done = c.cli("claims", "--json", at=c.nodes[2])
            return done.code == 0 and {w["claim"]["token"] for w in json.loads(done.out)["claims"]}

        time.sleep(70)
        until(lambda: listed() == tokens, "all 24 calls to be listed")
        if not CONTROL:
            c.stop(c.nodes[0])
        short, began = [], time.monotonic()
        while (now := time.monotonic() - began) < 10:
            if (got := listed()) is not False and got != tokens:
                short.append((round(now, 1), len(got)))
            time.sleep(0.25)
        need(listed() == tokens, "the calls were not listed again")
        print("lists that exited with 0 and were short, as (seconds after the stop, calls listed):", short)
        return short and f"{len(short)} lists left out hanging calls, for {short[-1][0]} s, and named no partition"


main(scenario)
