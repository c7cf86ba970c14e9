"""One partition has lost every copy of a record, so it applies nothing. A task of another partition is then erased.

Right: its request leaves the nodes' files within --erase-within. Wrong: the stuck partition pins the log that they
share, which keeps the request and grows without limit. --control: one node keeps its copy of the record."""

import contextlib
import time

from lib.rig import CONTROL, SAVE_SECONDS, Lab, book_all, check, eventually, files, lose_record, main, readable, within

ERASE_SECONDS = 8


def holds(node, secret):
    with contextlib.suppress(FileNotFoundError):
        return [path.parent.name for path in files(node.data) if secret in path.read_bytes()]
    return holds(node, secret)


def scenario(binary):
    with Lab(binary, flags=["--erase-within", f"{ERASE_SECONDS}s"]) as cluster:
        api, tasks = cluster.found(partitions=2), [f"trip-{n}" for n in range(16)]
        requests = book_all(api, tasks, 100_000)
        time.sleep(SAVE_SECONDS)
        cluster.stop()
        for node in cluster.nodes[1:] if CONTROL else cluster.nodes:
            lose_record(node, requests["trip-0"])
        cluster.start()
        eventually(lambda: all("damage" in "".join(cluster.said(node)) for node in cluster.nodes[1:]), "the scrub", 30)
        time.sleep(3)  # For the nodes to open their folders again.
        task = eventually(lambda: next((task for task in tasks if readable(api, task)), None), "a partition to serve")
        secret = f"the passport of {task}".encode()
        api.book(api.begin(task).attempt, dict(kind="visa"), request=secret, finish=True)
        check(any(holds(node, secret) for node in cluster.nodes), "the request is in no file")
        api.call("Review/CloseTask", task=task, retention_ms=1)
        if not within(3 * ERASE_SECONDS, lambda: not holds(cluster.nodes[0], secret)):
            return f"at three times --erase-within, the request is still in {holds(cluster.nodes[0], secret)}"


main(scenario)
