"""A restored replica whose other two voters have since been removed never elects, and `vouch` does not help.

Three nodes get three more. The disks of n0, and of n3 and n4 from before their racks' drains, are copies from
different moments: n0's lists n1 and n2 as voters, and the others hold none of those partitions. n1 and n2 are
removed. Then n0, n3 and n4 get their copies back and start with --restored. n5 was drained all along and keeps
running, so the directory's newest copy knows of the removals.

Right (docs/recovery.md, When the directory goes back): a copy may be from when "a node that has since been removed"
held the group, which then "goes on from the longest log that is left". n0 has it. Wrong: partitions have no leader,
even after `vouch` on every node. With --control only n1 is removed."""

import shutil
import signal
import time

from lib.rig import CONTROL, Cluster, forget_witness, main, until, within


def copy(n):
    n.process.send_signal(signal.SIGSTOP)
    time.sleep(0.05)
    shutil.copytree(n.data, f"{n.data}-copy")
    n.process.send_signal(signal.SIGCONT)


def scenario(binary):
    c = Cluster(binary, "abc", flags=["--shards", "1"], secure=False).found("--partitions", "3")
    c.must("provider", "set", "hotels", "--late-call-bound", "1s")
    token = c.book("trip")
    for rack in "bca":
        n = c.add(rack)
        c.start(n)
        until(lambda: "joined the cluster" in n.log.read_text(), "a node to join")
        c.must("drain", n.name, "--timeout", "30s")
    n0, n1, n2, n3, n4, n5 = c.nodes
    c.whole()
    time.sleep(2)
    restored = [n0, n2, n3] if CONTROL else [n0, n3, n4]
    for n in restored:
        copy(n)
    for old, new in [(n1, n3)] if CONTROL else [(n1, n3), (n2, n4)]:
        c.must("drain", new.name, "--undo")
        c.must("remove", old.name, "--timeout", "30s")
        c.stop(old)
    c.whole()
    time.sleep(1)
    c.stop(*restored, by=signal.SIGKILL)
    for n in restored:
        shutil.rmtree(n.data)
        shutil.move(f"{n.data}-copy", n.data)
        forget_witness(n)
    c.start(*restored, flags=["--restored"])

    def serves():
        return token in str(c.call("ListEffects", task="trip", timeout=2))

    if within(30, serves, 1):
        return None
    for n in (n0, n3, n4, n5):
        print(c.cli("vouch", n.name, "--accept-data-loss", "--timeout", "4s", at=n))
    helped = within(10, serves, 1)
    print(c.cli("status").out)
    return f"n0 has the task, yet it could not be read for 30 s; vouch {'helped' if helped else 'did not help'}"


main(scenario)
