"""With thousands of partitions, the open history files alone make every node short of memory. No new task begins, though nothing is under way.

Three nodes of 1 GiB have 3,600 partitions, of the 8,192 that `init` allows. Bookings with receipts of 48 KB are imported for up to 110 s, and all
clients then stop. New tasks must begin again within 40 s. --control has 12 partitions. PARTITIONS in the environment gives another count."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from rig import CONTROL, Cluster, Refused, contextlib, main, need, new_id, now, os, subprocess, within

PARTITIONS, LOAD_S, ALLOWED = 12 if CONTROL else int(os.environ.get("PARTITIONS", 3600)), 110, 40


def run():
    with Cluster(flags=["--memory", "1GiB"]) as c:
        subprocess.run(["go", "build", "-o", c.folder / "fill", Path(__file__).parent / "lib" / "fill.go"], check=True)
        c.nodes[0].flags += ["--pprof", profiles := f"127.0.0.1:{c.base + 21}"]
        api = c.create(PARTITIONS)
        with contextlib.suppress(subprocess.TimeoutExpired):
            subprocess.run([c.folder / "fill", ",".join(api.addrs), "trip", "12000", "48000"], timeout=LOAD_S)
        stopped, refusals = now(), []

        def begins():
            try:
                return all(
                    api.once("Begin", dict(task=new_id(), step="s", attempt_id="a", lease_ms=1000)) for _ in range(10)
                )
            except Refused as refusal:
                refusals.append(refusal)

        if within(ALLOWED, begins, 2):
            return False, f"new tasks began {now() - stopped:.0f} s after the load"
        need("memory" in str(refusals[-1]), f"refused for another reason: {refusals[-1]}")
        subprocess.run(
            ["go", "tool", "pprof", "-top", "-nodecount=3", f"http://{profiles}/debug/pprof/heap"],
            env=os.environ | {"PPROF_TMPDIR": str(c.folder)},
        )
        stored = sum(path.stat().st_size for path in c.nodes[0].histories()) >> 20
        return (
            True,
            f"with {stored} MiB stored, and idle for {now() - stopped:.0f} s, the cluster still says: {refusals[-1]}",
        )


main(run)
