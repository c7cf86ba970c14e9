"""Two folders that are put back with their witnesses bring no hold, if the tool leaves files alone whose content is
the same.

While n2 is down, n0 and n1 commit bookings. Their folders and all their files in /dev/shm are then put back from a
copy, with no reboot and no --restored, as `rsync -a --checksum` does it: only files that differ are written. The
witness differs. Its label and its seal do not, since the nodes have not restarted in between.

Right (docs/recovery.md, When most disks are old: "The witness's files have been put back too"): held. Wrong: the
committed slots are granted again. With --control every file is written, which is the case that Y6 fixed."""

import hashlib
import os
import shutil
import signal
import time
import uuid
from pathlib import Path

from lib.rig import CONTROL, Cluster, main, need, until, within


def witness_files(n):
    return list(
        Path("/dev/shm").glob(f"intentledger-{os.geteuid()}-{hashlib.sha256(n.peer.encode()).hexdigest()[:32]}*")
    )


def scenario(binary):
    c = Cluster(binary, flags=["--shards", "1"], secure=False).found("--partitions", "2")
    c.must("provider", "set", "hotels", "--late-call-bound", "1s")
    time.sleep(1)
    *two, n2 = c.nodes
    c.stop(n2)
    saved = {}
    for n in two:
        n.process.send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        shutil.copytree(n.data, f"{n.data}-copy")
        saved |= {f: f.read_bytes() for f in witness_files(n)}
        n.process.send_signal(signal.SIGCONT)
    need(saved, "no witness")
    first = c.book("trip")
    c.stop(*two, by=signal.SIGKILL)
    for n in two:
        shutil.rmtree(n.data)
        shutil.move(f"{n.data}-copy", n.data)
    for f, content in saved.items():
        if CONTROL or f.read_bytes() != content:
            f.write_bytes(content)
    c.start()
    until(lambda: all(p.get("serving") for p in c.call("Admin/Status")["partitions"]), "leaders")
    begun = within(3, lambda: c.call("Begin", task="trip", step="book", attemptId=uuid.uuid4().hex, leaseMs=60_000))
    if begun and "attempt" in begun and first not in str(c.call("ListEffects", task="trip")):
        print("first token:", first, "\nnow:", c.claim(begun["attempt"]))
        return "a committed booking is forgotten, with no hold"
    need(c.call("Admin/Status").get("held"), "neither lost nor held")


main(scenario)
