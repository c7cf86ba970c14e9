"""TypeScript. A worker charges orders at an idempotent provider, 40 at a time. On SIGTERM it aborts its steps'
`signal`, waits for every `run` to end, and exits. Nothing else fails. Another process serves the checks. This is
done with three workers in turn.

Right: no order is charged whose tool never started, since a call that is aborted with its token unread is never sent
by a check. `--control`: on SIGTERM the worker takes no more orders, and aborts nothing. `--go` runs the same worker
in Go, with a context."""

import signal
import sys
import time

from lib.rig import CONTROL, main


def scenario(rig):
    rig.cluster()
    provider = rig.provider()
    rig.ts("serve").wait_for("serving")
    started, failed = set(), {}
    for name in "abc":
        worker = (rig.go if "--go" in sys.argv else rig.ts)("abort", name, "drain" if CONTROL else "abort")
        worker.wait_for("busy")
        worker.signal(signal.SIGTERM)
        ended = worker.wait_for("ended")
        started.update(ended["started"])
        failed.update(ended["failed"])
    time.sleep(9)  # A lease, and time for the checks.
    unasked = [entry for entry in provider.standing() if entry["order"] not in started]
    for entry in unasked[:3]:
        print(entry, "; its run threw", failed.get(entry["order"]))
    return (
        bool(unasked),
        (
            f"{len(failed)} runs were aborted, and {len(unasked)} orders were charged whose tool never "
            f"started ({len(started)} tools did start)"
        ),
    )


main(scenario)
