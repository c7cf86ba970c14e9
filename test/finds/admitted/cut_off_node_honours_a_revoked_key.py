#!/usr/bin/env python3
"""J21. A key is revoked while a node is down. It comes back with its partitions, and cannot reach the directory.

The key must stop working there within --trust-keys-for. --control: the node hears of the revocation.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "leads" / "lib"))
from rig import CONTROL, Cluster, Refused, main


def story(lab):
    lab.secure()
    usage = lab.run("node", "--help", check=False)
    flags = ["--trust-keys-for", "20s"] if "trust-keys-for" in usage.stdout + usage.stderr else []
    c = Cluster(lab, "n", nodes=2, flags=flags).init()
    key = c.call("Admin/CreateKey", {"name": "leaked", "role": "ROLE_READER"})["secret"]
    status = c.call("Admin/Status")
    addrs = {n["member"]["id"]: n["member"]["addr"] for n in status["nodes"]}
    keeper = c.addrs.index(addrs[status["directory"]["leader"]])
    far = 1 - keeper

    def reads(secret):
        for n in range(8):
            try:
                return c.once("Review/DescribeTask", {"task": f"t{n}"}, c.addrs[far], secret, timeout=1) is not None
            except Refused:
                pass
        return False

    time.sleep(25)
    assert reads(key), "a node that reaches the directory takes no key"
    c.send(signal.SIGSTOP, keeper)
    assert reads(key), "tasks do not go on without the directory"
    c.send(signal.SIGCONT, keeper)
    if not CONTROL:
        c.kill(far, how=signal.SIGTERM)
    c.call("Admin/RevokeKey", {"name": "leaked"}, at=c.addrs[keeper], timeout=30)
    c.send(signal.SIGSTOP, keeper)
    if not CONTROL:
        c.start(far)
    time.sleep(25)
    if reads(key):
        return "the revoked key still reads tasks"
    c.send(signal.SIGCONT, keeper)
    c.call("Review/DescribeTask", {"task": "t0"}, at=c.addrs[far])


main(story)
