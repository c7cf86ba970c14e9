"""All nodes but one are upgraded. An upgraded one is killed, to be rolled back, just as the last one is upgraded.

Right, by docs/upgrading.md: the level stays while a member is down, so the node starts on the old release. Wrong: its
word from before counts for 1.5 s, the level rises, and it cannot start. --control: the last upgrade comes 3 s later."""

import time

from lib.rig import CONTROL, SECOND, Lab, check, eventually, main, release, within


def scenario(binary):
    old = release(SECOND) / "bin/intentledger"
    with Lab(binary, racks="abcde") as cluster:
        cluster.found(partitions=1, binary=old)
        names = {node.member.id: node.member.name for node in cluster.status().nodes}
        voters = {names[replica.node] for replica in cluster.status().directory.replicas}
        # These two are the least likely to be among the directory's replicas, so it keeps its majority.
        *_, back, last = sorted(cluster.nodes, key=lambda node: node.name not in voters)
        cluster.stop(last)
        for node in cluster.nodes:
            if node is not last:
                cluster.stop(node)
                cluster.start(node, binary=binary)
                eventually(lambda node=node: (cluster.status(node).directory or {}).get("serving"), "an upgraded node")
        time.sleep(3)
        check(cluster.status(back).level == 1, "the level has risen too soon")
        cluster.kill(back)
        time.sleep(3 if CONTROL else 0)
        cluster.start(last, binary=binary)
        time.sleep(3)
        cluster.start(back, binary=old)
        if within(5, lambda: cluster.exit_code(back) is not None):
            check("level 2" in (said := cluster.said(back)[-1]), said)
            return f"the level rose while {back.name} was down, and it cannot be rolled back"


main(scenario)
