"""With one replica, a node that missed a recovery serves the lost history if it starts while nobody can tell it.

A holds everything and is copied. It is drained to B. B goes down, and A is put back with --restored. All goes on
from A, directory included. The operator releases the hold, and bookings are confirmed. Then A is frozen for a while,
and B is started with its own disk, while clients call it.

Right: B grants nothing from its replicas (C2, C6). With --control A is not frozen."""

import shutil
import signal
import threading
import time
import uuid

from lib.rig import CONTROL, Cluster, Refused, forget_witness, main, now, until


def scenario(binary):
    c = Cluster(binary, "ab", flags=["--shards", "1"], secure=False).found("--partitions", "2", "--replicas", "1")
    c.must("provider", "set", "hotels", "--late-call-bound", "1s")
    token = c.book("trip")
    a, b = c.nodes
    c.must("drain", b.name, "--timeout", "30s")
    time.sleep(1)
    c.stop(a)
    shutil.copytree(a.data, f"{a.data}-copy")
    c.start(a)
    c.whole()
    c.must("drain", b.name, "--undo")
    c.must("drain", a.name, "--timeout", "30s")
    time.sleep(1)
    c.stop(by=signal.SIGKILL)
    shutil.rmtree(a.data)
    shutil.move(f"{a.data}-copy", a.data)
    forget_witness(a)
    c.start(a, flags=["--restored"])
    until(
        lambda: token in str(c.call("ListEffects", task="trip", at=a, timeout=2)),
        "the partitions to go on from A",
        40,
        1,
    )
    time.sleep(7)
    print(c.must("release-hold", "--accept-data-loss", at=a))
    booked = {f"later-{i}": c.book(f"later-{i}", at=a) for i in range(8)}
    again, begun, end = {}, [], now() + 8

    def retry(task):
        while now() < end:
            try:
                how = dict(at=b, timeout=2)
                attempt = c.call(
                    "Begin", task=task, step="book", attemptId=uuid.uuid4().hex, takeover=True, leaseMs=60000, **how
                )["attempt"]
                begun.append(task)
                got = c.call(
                    "Claim",
                    attempt=attempt,
                    claimId=uuid.uuid4().hex,
                    intent={"kind": "lodging"},
                    provider="hotels",
                    **how,
                )
                again[task] = got["claim"]["token"]
                return
            except Refused:
                time.sleep(0.005)
            except KeyError:  # It is done.
                return

    threads = [threading.Thread(target=retry, args=[task]) for task in booked]
    for t in threads:
        t.start()
    if not CONTROL:
        a.process.send_signal(signal.SIGSTOP)
    c.start(b)
    for t in threads:
        t.join()
    a.process.send_signal(signal.SIGCONT)
    time.sleep(5)
    status = c.cli("status")
    print(status.out, status.err, f"status exits with {status.code}")
    lost = [task for task, first in booked.items() if first not in str(c.insist("ListEffects", task=task, at=a))]
    print(*[line[:200] for line in b.log.read_text().splitlines()][-12:], sep="\n")
    if begun or lost:
        return (
            f"{len(set(begun))} of 8 finished steps began again, {len(again)} slots were granted again"
            f", {len(lost)} are lost, and status exits with {status.code}"
        )


main(scenario)
