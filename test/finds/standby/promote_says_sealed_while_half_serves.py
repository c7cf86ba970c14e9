#!/usr/bin/env python3
"""Three of the first cluster's six nodes are down, with all replicas of half its partitions. So the standby is promoted, with --from.

That exits with 0, and says that the first cluster is sealed for good. The hold is released, and the three running nodes are stopped.
The other three come back. They must grant nothing, unless the command had said that it could not seal them. --control: all six are up for the seal.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from pair import CONTROL, Cluster, Refused, main, new_id


def story(lab):
    first, second = Cluster(lab, "a", addrs=sorted(f"127.0.0.1:{lab.port()}" for _ in range(6))), Cluster(lab, "b")
    first.init(6).cli("provider", "set", "hotel")
    second.stand_by(first).follow(first)
    time.sleep(3)
    if not CONTROL:
        first.kill(3, 4, 5)
    done = second.promote("--from", first.addr, check=False)
    print(f"promote exits with {done.returncode}:", done.stdout.splitlines()[-1], done.stderr)
    if done.returncode or "is sealed for good" not in done.stdout or first.addrs[3] in done.stdout + done.stderr:
        return None
    second.release()
    time.sleep(3)
    first.kill()
    first.start(3, 4, 5)
    first.addrs = first.addrs[3:]

    def twice(task):
        new = second.book(task)
        try:
            attempt = first.call("Ledger/Begin", {"task": task, "step": "stay", "attemptId": new_id()}, patience=15)[
                "attempt"
            ]
            old = first.claim(attempt)["claim"]["token"]
            first.call("Ledger/Commit", {"attempt": attempt, "token": old})
        except Refused:
            return False
        print(f"{task}: {new} at the promoted cluster, and {old} at the sealed one")
        return True

    if count := sum(ThreadPoolExecutor(12).map(twice, [f"trip-{i}" for i in range(12)])):
        return f"the cluster that was 'sealed for good' granted and committed a second room in {count} of 12 trips"


main(story)
