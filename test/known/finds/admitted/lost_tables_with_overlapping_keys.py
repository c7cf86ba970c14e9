"""Each node loses a different table of its state, with its parity. The tables hold other tasks, but their keys overlap.

Right: every booking can be read, since two nodes have each record. Wrong: the partition is unavailable.
--control: only one node loses a table."""

import time

from lib.rig import (
    CONTROL,
    SAVE_SECONDS,
    Lab,
    book_all,
    check,
    eventually,
    main,
    readable,
    state_files,
    waits_for,
    within,
)


def scenario(binary):
    with Lab(binary) as cluster:
        api, batches = cluster.found(partitions=1), [[f"{n}/batch-{b}" for n in range(60)] for b in range(3)]
        for batch in batches:
            book_all(api, batch)
            time.sleep(SAVE_SECONDS)
            cluster.stop()  # This writes the batch to a table of its own.
            cluster.start()
            cluster.await_whole()
        cluster.stop()
        for b, node in enumerate(cluster.nodes[:1] if CONTROL else cluster.nodes):
            tables = [path for path in state_files(node, "*.sst") if f"/batch-{b}".encode() in path.read_bytes()]
            held = {k for k in range(3) for path in tables if f"/batch-{k}".encode() in path.read_bytes()}
            check(held == {b}, f"the tables of batch {b} at {node.name} hold the batches {held}")
            for table in tables:
                for path in state_files(node, f"{table.stem}.*"):
                    path.unlink()
        cluster.start()
        eventually(lambda: all(cluster.status(node) for node in cluster.nodes), "the nodes to start", 30)
        if not within(15, lambda: all(readable(api, task) for batch in batches for task in batch[::6])):
            return f"the bookings cannot be read, though each has two good copies: {waits_for(cluster)}"


main(scenario)
