"""Go. A live worker performs a charge at an idempotent provider, under a timeout of 1 s, while two of three nodes
are paused for 4 s. `Perform` gives up before it has a grant, so its `Call` never starts. The step is released, and
the nodes come back. This is done once for each pair of nodes, in a task of its own.

Right: nothing is charged, since a call that is aborted with its token unread is never sent by a check. `--control`:
no node is paused, so each charge is the tool's own."""

import signal
import time

from lib.rig import CONTROL, main


def scenario(rig):
    rig.cluster()
    provider = rig.provider()
    rig.go("serve").wait_for("serving")
    started = {}
    for i in range(3):
        order, paused = f"order-{i}", [] if CONTROL else rig.nodes[:i] + rig.nodes[i + 1 :]
        worker = rig.go("outage", order)
        worker.wait_for("begun")
        rig.signal_nodes(signal.SIGSTOP, *paused)
        worker.tell()
        time.sleep(4)
        rig.signal_nodes(signal.SIGCONT, *paused)
        ended = worker.wait_for("ended")
        started[order] = ended["started"]
        print(order, ended)
        time.sleep(4)
    time.sleep(6)
    unasked = [entry for entry in provider.standing() if not started[entry["order"]]]
    return bool(unasked), f"charges whose Call never started: {unasked}"


main(scenario)
