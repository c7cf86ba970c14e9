"""XA7. For 15 s after a relay's restart, workers take 1.2 s to leave a relay that hangs, and lose leases of 1 s.

Forty workers, a crowd to a relay, have two relays' addresses and leases of 1 s. The relays are restarted one at a time,
as for an upgrade. A few seconds later one of them is paused for 4 s.
Right: the workers move to the other after 300 ms, and "its attempts go on" (docs/relay.md). None is fenced.
With --control the relays are not restarted first.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).with_name("lib")))
import kit
from kit import Worker, lab


def scenario(binary):
    with lab.Lab(binary, flags=kit.MEMORY) as cluster:
        cluster.found(6)
        relays = [kit.relay(cluster, slot) for slot in (14, 15)]
        both = ",".join(relay.addr for relay in relays)
        workers = [
            Worker(cluster, both, "", False, "--agents", "2", "--lease", "1s", "--call", "4s") for _ in range(40)
        ]
        time.sleep(6)
        for n in () if kit.CONTROL else (0, 1):
            relays[n].terminate()
            relays[n].wait()
            time.sleep(0.5)
            relays[n] = kit.relay(cluster, 14 + n)
            time.sleep(5)
        assert not (errors := [w.since().errors for w in workers if w.since().errors]), f"before the pause: {errors[0]}"
        began = time.time()
        relays[0].send_signal(signal.SIGSTOP)
        time.sleep(4)
        relays[0].send_signal(signal.SIGCONT)
        time.sleep(6)
        seen = [worker.since(began) for worker in workers]
        fenced = sum(count for s in seen for error, count in s.errors.items() if "FENCED" in error)
        return (
            fenced > 0,
            f"{fenced} of 80 attempts were fenced, and the longest wait was {max(s.longest_ms for s in seen)} ms",
        )


kit.main(scenario)
