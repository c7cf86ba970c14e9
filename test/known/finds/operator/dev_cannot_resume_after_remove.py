"""`dev` cannot resume a cluster from which a node was removed.

`intentledger dev --nodes 4` is started, docs/operations.md's Shrink is tried on it with `intentledger remove n3`,
and `dev` is stopped and run again on the same folder.

Right: it resumes, writes cluster.json, and `status` exits with 0. Wrong: every partition serves, but `dev` waits for
the removed node to say so. After a minute it stops all the nodes, and exits with 1: "n3: unavailable: not every
partition can serve". So does every later run. With --control no node is removed."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from rig import CONTROL, Cluster, ended, main, time, until


def scenario(binary):
    with Cluster(binary, "abca", secure=False) as c:  # For its folder and ports. dev starts the nodes.
        folder = c.folder / "dev"
        manifest = folder / "cluster.json"
        dev = c.spawn("dev", "--dir", folder, "--nodes", 4, "--base-port", c.base)
        until(manifest.exists, "dev to start", 60)
        if not CONTROL:
            c.must("remove", "n3")
        dev.terminate()
        ended(dev)
        manifest.unlink(missing_ok=True)

        dev, began = c.spawn("dev", "--dir", folder), time.monotonic()
        until(lambda: c.cli("status").code == 0, "the partitions to serve again")
        print(f"status exits with 0 after {time.monotonic() - began:.0f} s")
        until(lambda: manifest.exists() or dev.poll() is not None, "dev to resume or end", 100)
        resumed = manifest.exists()
        dev.terminate()
        done = ended(dev)
        return (
            not resumed
            and f"dev gave up after {time.monotonic() - began:.0f} s with exit code {done.code}: {done.err!r}"
        )


main(scenario)
