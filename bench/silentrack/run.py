"""Many real worker processes go through a frozen node, and this prints how long their steps took.

Usage, from the repository's root: run.py DIR WORKERS COMMAND...
DIR is that of a running `intentledger dev`. COMMAND starts a worker, such as worker.py here or its TypeScript twin.
A worker says "ready", waits for a line, runs steps for that many seconds, and prints each one's start and length in ms.
"""

import json
import os
import signal
import statistics
import subprocess
import sys
import time
from pathlib import Path

CALM, FROZEN = 8, 12  # Seconds.


def report(name: str, times: list[float]) -> None:
    cuts = statistics.quantiles(times, n=1000, method="inclusive")
    p50, p99, p999 = cuts[499], cuts[989], cuts[998]
    print(f"{name}: {len(times)} steps; p50 {p50:.0f}, p99 {p99:.0f}, p99.9 {p999:.0f}, max {max(times):.0f} ms")


def main(folder: str, count: str, *command: str) -> None:
    nodes = json.loads(Path(folder, "cluster.json").read_text())["nodes"]
    env = os.environ | {"INTENTLEDGER_ADDR": ",".join(node["addr"] for node in nodes)}
    pipe = subprocess.PIPE
    workers = [subprocess.Popen(command, stdin=pipe, stdout=pipe, env=env, text=True) for _ in range(int(count))]
    for worker in workers:
        assert worker.stdout.readline() == "ready\n"
    for worker in workers:
        print(CALM + FROZEN, file=worker.stdin, flush=True)
    time.sleep(CALM)
    froze = time.time() * 1000
    os.kill(nodes[0]["pid"], signal.SIGSTOP)
    try:
        steps = [step for worker in workers for step in json.loads(worker.stdout.readline() or "[]")]
    finally:
        os.kill(nodes[0]["pid"], signal.SIGCONT)
    report("calm", [took for began, took in steps if began + took < froze])
    report("frozen", [took for began, took in steps if began + took >= froze])
    failed = sum(worker.communicate() and worker.returncode != 0 for worker in workers)
    print(f"{failed} of {count} workers failed or were fenced")
    sys.exit(failed > 0)


if __name__ == "__main__":
    main(*sys.argv[1:])
