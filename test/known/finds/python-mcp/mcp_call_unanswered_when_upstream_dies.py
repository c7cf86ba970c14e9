"""MCP proxy: when its upstream crashes in a protected call, that call is never answered.

The upstream books a room and exits. The settings are the defaults, and no other proxy is running. The proxy waits 20
s for a check that it cannot make, and exits without a word, so the model never hears "Outcome unknown ... Do not try
an alternative".

Right: "If the upstream closes its connection or ends the session, the proxy answers the calls in progress and exits
with status 1" (mcp.md). In the control a `--chores-only` proxy makes the check at once."""

import time
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import hotel
import rig


def scenario():
    with rig.Cluster() as cluster:
        books, env = cluster.folder / "books.db", {"TRIP_ID": "9"}
        host = rig.Host(cluster, hotel.config(books), env=env)
        if rig.CONTROL:
            rig.Host(cluster, hotel.config(books), "--chores-only", env=env, greet=False)
            time.sleep(3)
        began = time.monotonic()
        answer = host.wait(host.begin("book", hotel="crash", guest="ada"), 60)
        rig.need(len(hotel.standing(books)) == 1, "nothing was booked")
        code = host.process.wait(60)
        print(f"the proxy exited with {code} after {time.monotonic() - began:.0f} s. The answer: {rig.text(answer)}")
        if answer is None or rig.text(answer).startswith("Not done"):
            return f"a room was booked, and its call had {rig.text(answer)}"


rig.main(scenario)
