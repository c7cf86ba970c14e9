"""VC9. 200,000 callers overload nodes of 6 GiB. All nodes are killed, lose their cached files, and start under that load.

Right: every partition answers within 14 s, as after any other power cut."""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "stalls" / "lib"))
from rig import Cluster, main, wait_for


def run():
    with Cluster(["--memory", "6GiB"]) as c:
        c.driver("load", "-c", 200_000, "-steps", 20, "-d", "1h")
        time.sleep(20)
        if not any("overloaded" in c.log(n) for n in range(3)):
            raise RuntimeError("no node is overloaded")
        live = c.total("attempts_live")
        for n in range(3):
            c.stop(n)
        for path in filter(Path.is_file, c.folder.glob("n?/**/*")):
            with path.open("rb") as file:
                os.fsync(file.fileno())
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        began = time.monotonic()
        for n in range(3):
            c.start(n)

        def read(i):
            wait_for(lambda: c.call(i % 3, "Ledger/GetTask", task=f"t{i}")[0], "an answer", 120)

        with ThreadPoolExecutor(60) as pool:
            list(pool.map(read, range(60)))
        took = time.monotonic() - began
        return took > 14, f"with {live} attempts live at the cut, all partitions answered after {took:.1f} s"


main(run)
