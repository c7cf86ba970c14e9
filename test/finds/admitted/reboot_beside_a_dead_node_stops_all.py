"""One node of three is down, and another is stopped cleanly and rebooted, or its pod is replaced.

Right: the two nodes, whose disks are sound, serve. Wrong: they wait for the third, or for `vouch`.
--control: the node is restarted with no reboot."""

from lib.damage import readable
from lib.rig import CONTROL, Lab, book_all, eventually, main, waits_for, within


def scenario(binary):
    with Lab(binary) as cluster:
        book_all(cluster.found(partitions=1), ["trip"])
        dead, rebooted, _ = cluster.nodes
        cluster.kill(dead)
        cluster.stop(rebooted)
        if not CONTROL:
            cluster.reboot(rebooted)
        cluster.start(rebooted)
        eventually(lambda: cluster.status(rebooted), "the node to start")
        api = cluster.api(nodes=cluster.nodes[1:])
        if not within(15, lambda: readable(api, "trip")):
            return f"two sound nodes of three served nothing for 15 s: {waits_for(cluster)}"


main(scenario)
