"""A step opens a turn. A node is then started with --restored, and the hold is released. Nothing was lost, so the
task's earlier history must read as before.

In the control the node starts without that flag."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, intent, lab, main


def scenario(api):
    def turns():
        events = api.must("Review/GetHistory", task="trip")["events"]
        return [event["key"] for event in events if event["kind"].endswith("TURN")]

    cluster, node = api.cluster, api.cluster.nodes[1]
    api.turn(api.begin("trip", "hotel"), (intent("lodging"), 300, "BOOK", {}))
    before = turns()
    assert before
    cluster.stop(node)
    node.args += [] if CONTROL else ["--restored"]
    cluster.start(node)
    cluster.await_whole(60)
    if not CONTROL:
        lab.eventually(lambda: cluster.status().held, "the hold", 40)
        release = "release-hold", "--accept-data-loss", "--addr", cluster.addrs[0]
        lab.eventually(lambda: cluster.cli(*release)[0] == 0, "the release", 40)
    return turns()[0] != before[0], f"the history had the turn {before[0]}, and now has {turns()[0]}"


main(scenario)
