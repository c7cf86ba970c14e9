"""A replica that has lost history files mends them at a rate that falls with their size, and passes --memory meanwhile.

One partition gets 800,000 small tasks, about 150 MB. Node n0 is stopped, its history files are removed, and it is started again.
It must be whole within 90 s, and keep within its --memory of 1 GiB. --control removes its whole folder instead, which takes seconds to rebuild."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from rig import CONTROL, Cluster, main, need, now, shutil, subprocess, time, uuid, within

TASKS, ALLOWED, MEMORY_MIB = 800_000, 90, 1024


def peak_mib(node):
    lines = Path(f"/proc/{node.process.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) // 1024


def run():
    with Cluster(flags=["--memory", f"{MEMORY_MIB}MiB"]) as c:
        subprocess.run(["go", "build", "-o", c.folder / "fill", Path(__file__).parent / "lib" / "fill.go"], check=True)
        c.create(partitions=1)
        node, leader, _ = c.nodes
        need(c.lead(leader), "n1 does not lead")
        subprocess.run(
            [c.folder / "fill", leader.addr, f"trip-{uuid.uuid4()}", str(TASKS), "4"], check=True, timeout=170
        )
        time.sleep(3)
        node.stop()
        print(
            f"{len(node.histories())} history files, {sum(path.stat().st_size for path in node.histories()) >> 20} MiB",
            flush=True,
        )
        if CONTROL:
            shutil.rmtree(node.data)
        for path in node.histories():
            path.unlink()
        node.start()
        began = now()
        holes = 0 if CONTROL else within(ALLOWED, lambda: node.metric("holes") or c.whole(), 0.5)
        whole = within(began + ALLOWED - now(), c.whole, 0.5)
        if not node.alive():
            return True, f"the node exited: {node.complaints()[-1:]}"
        outcome = "whole" if whole else f"{node.metric('holes'):.0f} of {holes:.0f} holes are left"
        peak = peak_mib(node)
        return (
            not whole or peak > MEMORY_MIB * 1.05,
            f"{outcome} after {now() - began:.0f} s; the peak was {peak} MiB, with a --memory of {MEMORY_MIB}",
        )


main(run)
