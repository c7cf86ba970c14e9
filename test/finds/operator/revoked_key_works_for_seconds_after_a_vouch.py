"""O523. A key is revoked while one node is down. The other two then lose their disks, and one starts empty. The operator vouches
for it, which must suspend the keys before any task is served. --control: both nodes are started with --restored."""

import shutil
import time

from lib.moves import CONTROL, Cluster, Refused, main


def story(lab):
    lab.secure()
    cluster = Cluster(lab, "a").init().shop()
    key = cluster.cli("key", "create", "leaver", "--role", "operator", "--namespace", "default").stdout
    cluster.book("trip")
    time.sleep(3)
    cluster.kill(0)
    cluster.call("Admin/RevokeKey", {"name": "leaver"})
    cluster.kill(1, 2)
    shutil.rmtree(cluster.folder(1))
    cluster.start(0, 1, flags=["--restored"] * CONTROL)
    time.sleep(8)
    lab.start("vouch", cluster.addrs[1], "--accept-data-loss", "--addr", cluster.addrs[0])
    if CONTROL:
        lab.start("vouch", cluster.addrs[0], "--accept-data-loss", "--addr", cluster.addrs[0])
    worked, answer, end = [], "", time.monotonic() + 40
    while "suspended" not in answer:
        if time.monotonic() > end:
            raise RuntimeError(f"the key was never suspended: {answer}")
        try:
            cluster.once("Review/CloseTask", {"task": "trip", "cancel": True, "note": "x"}, cluster.addrs[0], key)
            worked.append(time.monotonic())
        except Refused as refusal:
            answer = refusal.message
        time.sleep(0.05)
    if worked:
        return f"the revoked key worked for {worked[-1] - worked[0]:.1f} s, and has closed a trip for good: {cluster.closure('trip')}"


main(story)
