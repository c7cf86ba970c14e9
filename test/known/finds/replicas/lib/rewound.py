"""Two documented recoveries after which the directory's Raft group is older than some node's copy of the directory."""

import time

from case import CONTROL, eventually, holders, say, settled, wipe


def calm(cluster):
    eventually(lambda: settled(cluster), "the moves to end", 60)
    time.sleep(2)
    eventually(lambda: settled(cluster), "the moves to end", 60)


def run(cluster, *args, at=None, **how):
    code, text = cluster.cli(*args, "--addr", (at or cluster.nodes[0]).addr, **how)
    assert code == 0, f"{args}: {text}"
    return text


def put_back(cluster, between):
    """Copies the disks one after another, and does `between` before the last. Then puts all back, as backup.md says."""
    calm(cluster)
    first = [] if CONTROL else holders(cluster, 0)
    copies = {node.name: cluster.snapshot(node) for node in first}
    between()
    calm(cluster)
    copies |= {node.name: cluster.snapshot(node) for node in cluster.nodes if node not in first}
    cluster.kill()
    for node in cluster.nodes:
        cluster.roll_back(node, copies[node.name])
        cluster.reboot(node)
        node.args.append("--restored")
    cluster.start()
    for node in cluster.nodes:
        node.args.remove("--restored")
    eventually(lambda: cluster.status().serving, "the partitions to serve", 45)
    say(run(cluster, "release-hold", "--accept-data-loss"))


def vouch(cluster, between):
    """One keeper of the directory is down during `between`. The two others then lose their disks, and an operator
    vouches."""
    calm(cluster)
    survivor, *lost = holders(cluster, 0)[::-1]
    cluster.kill(survivor)
    between()
    time.sleep(2)
    if CONTROL:
        cluster.start(survivor)
        calm(cluster)
        cluster.kill(survivor)
    cluster.kill(*lost)
    for node in lost:
        wipe(cluster, node)
    cluster.start(survivor, *lost)
    time.sleep(3)
    for node in lost:
        run(cluster, "vouch", node.name, "--accept-data-loss", at=survivor)
    cluster.await_whole()
    say(run(cluster, "release-hold", "--accept-data-loss"))
