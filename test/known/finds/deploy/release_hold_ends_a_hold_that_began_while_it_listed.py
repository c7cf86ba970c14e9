"""`release-hold --accept-data-loss` ends a hold that began after the command did, if its listing had to be retried.

A held cluster has been reconciled, and knows a booking. Its nodes go down, and the operator's `release-hold`
retries. Three seconds into it, the nodes come back on older copies, with --restored. Nobody has reconciled for that
second hold.

Right (docs/backup.md, The hold): "If another hold begins while the command runs, it fails and leaves that one".
Wrong: it exits with 0, and the forgotten booking's slot is granted again. With --control the command has ended
before the nodes go down."""

import shutil
import time
import uuid

from lib.rig import CONTROL, Cluster, forget_witness, main, need, spawn, until, within


def scenario(binary):
    c = Cluster(binary, flags=["--shards", "1"], secure=False).found("--partitions", "2")
    c.must("provider", "set", "hotels", "--late-call-bound", "1s")
    c.stop()
    for n in c.nodes:
        shutil.copytree(n.data, f"{n.data}-copy")
    c.start()
    c.whole()
    first = c.book("trip")
    c.stop()
    c.start(flags=["--restored"])
    until(lambda: "are held" in c.cli("release-hold").out, "the first hold")
    c.whole()

    def release():
        return spawn([binary, "release-hold", "--accept-data-loss", "--addr", c.nodes[0].addr], c.home / "release.log")

    if CONTROL:
        need(release().wait(30) == 0, "the first hold was not released")
    c.stop()
    command = None if CONTROL else release()
    time.sleep(3)
    for n in c.nodes:
        shutil.rmtree(n.data)
        shutil.move(f"{n.data}-copy", n.data)
        forget_witness(n)
    c.start(flags=["--restored"])
    if command:
        print("release-hold:", command.wait(40), (c.home / "release.log").read_text().strip())
    until(lambda: all(p.get("serving") for p in c.call("Admin/Status")["partitions"]), "leaders")
    begun = within(3, lambda: c.call("Begin", task="trip", step="book", attemptId=uuid.uuid4().hex, leaseMs=60_000))
    if begun:
        print("first token:", first, "\nnow:", c.claim(begun["attempt"]))
        return "a hold that began 3 s after the command was released by it, and the booked slot is granted again"
    need(c.call("Admin/Status").get("held"), "Begin failed, but not for a hold")


main(scenario)
