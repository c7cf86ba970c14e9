"""`spending` and `find` have the addresses of all three nodes. The one that they read from is killed while they run.

The control kills another node.
"""

import subprocess
import time

from lib import rig

TASKS, SECONDS = 12_000, 60


def trial(cluster):
    operator = cluster.start(partitions=2).key("finance", "operator", "travel")
    operator.call("SetProvider", name="bank")

    def record(n):
        operator.call(
            "Import",
            task=f"trip-{n}",
            provider="bank",
            intent={"kind": "payment"},
            amount=100,
            receipt=rig.b64("ok"),
            note="paid",
        )

    rig.each(record, range(TASKS))
    export = ["spending", "--from", "1h", "--entries", "--csv"]
    with (cluster.folder / "said").open("w") as said:
        running = cluster.background(*export, key=operator.secret, stdout=subprocess.PIPE, stderr=said, text=True)
    rows = [running.stdout.readline() for _ in range(10)]
    cluster.kill(1 if rig.CONTROL else 0)
    try:
        running.communicate(timeout=SECONDS)
    except subprocess.TimeoutExpired:
        began = time.monotonic()
        rows = cluster.command(*export, key=operator.secret).splitlines()[1:]
        print(f"the same command, begun now, gives {len(rows)} rows in {time.monotonic() - began:.1f} s")
        return (
            True,
            f"the export has not ended {SECONDS} s after its node died, and has said {(cluster.folder / 'said').read_text()!r}",
        )
    return False, f"the export ended with status {running.returncode}"


rig.main(trial)
