"""Two nodes of three book rooms. Older copies of their folders are put back, together with their files in /dev/shm.
No machine reboots.

Right: a hold. --control: /dev/shm is left alone."""

import contextlib
import glob
import hashlib
import os
import shutil
import time
from pathlib import Path

from lib.rig import CONTROL, Cluster, Refused, granted, new_id, play, room, say, within


def witnesses(node):
    return glob.glob(f"/dev/shm/intentledger-{os.geteuid()}-{hashlib.sha256(node.peer.encode()).hexdigest()[:32]}*")


def lose_and_look(binary, with_shm):
    with Cluster(binary) as c:
        api, pair = c.found(partitions=2), c.nodes[:2]
        api.book(api.begin("early").attempt, room("a"), finish=True)
        c.stop()
        shm = {path: Path(path).read_bytes() for node in pair for path in witnesses(node)} if with_shm else {}
        for node in pair:
            shutil.copytree(node.data, node.data + ".copy")
        c.start(*pair)
        api = c.api(nodes=pair)
        tasks = [f"trip-{i}" for i in range(10)]
        for task in tasks:
            api.book(api.begin(task, "hotel").attempt, room("a"), finish=True)
        c.kill(*pair)
        for node in pair:
            shutil.rmtree(node.data)
            os.rename(node.data + ".copy", node.data)
        for path, content in shm.items():
            Path(path).write_bytes(content)
        c.start()
        if not within(25, lambda: c.status().serving):
            return say("nothing serves")
        time.sleep(3)
        say("held:", c.status().held)
        api, again = c.api(), 0
        for task in tasks:
            with contextlib.suppress(Refused):
                attempt = api.once("Begin", task=task, step="hotel", attempt_id=new_id(), lease_ms=60000).attempt
                again += bool(attempt and granted(api.claim(attempt, room("a"))))
        if again:
            say("the nodes warned of:", [line[-160:] for node in c.nodes for line in c.complaints(node)])
            return [f"no hold, and {again} of {len(tasks)} committed slots were granted again"]


play(lambda binary: lose_and_look(binary, with_shm=not CONTROL))
