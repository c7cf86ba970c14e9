#!/usr/bin/env python3
"""The first key is revoked while follow is stopped. The first cluster is lost, and the standby is promoted with another key.

A promotion suspends every key but the caller's, since the standby may lack a revocation. So the first key must not work.
--control: the same with an ordinary operator's key.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from pair import CONTROL, Cluster, main


def story(lab):
    lab.secure()
    first, second = Cluster(lab, "a"), Cluster(lab, "b")
    first.init().cli("provider", "set", "hotel")
    first.book("trip")
    on_call, other = (
        first.cli("key", "create", name, "--role", "operator", "--namespace", "*").stdout
        for name in ("on-call", "other")
    )
    second.stand_by(first)
    leaked = other if CONTROL else lab.key
    lab.use_key(on_call)
    name = (
        "other"
        if CONTROL
        else next(k["name"] for k in first.call("Admin/ListKeys")["keys"] if k["name"].startswith("first-"))
    )
    follow = second.follow(first)
    follow.terminate()
    follow.wait()
    first.cli("key", "revoke", name)
    if first.cli("key", "list", "--timeout", "3s", key=leaked, check=False).returncode == 0:
        raise RuntimeError("the key was not revoked")
    first.kill()
    print(second.promote().stdout)
    print(second.cli("key", "list").stdout)
    tries = {
        "read a task": ["task", "history", "trip"],
        "make an operator's key": ["key", "create", "mine", "--role", "operator", "--namespace", "*"],
        "release the hold": ["release-hold", "--accept-data-loss"],
    }
    if could := [
        what
        for what, args in tries.items()
        if second.cli(*args, "--timeout", "5s", key=leaked, check=False).returncode == 0
    ]:
        return f"after the promotion, the revoked key {name} could {', '.join(could)}"


main(story)
