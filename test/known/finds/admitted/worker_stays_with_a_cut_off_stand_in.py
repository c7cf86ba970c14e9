"""Two of six nodes are cut off from the rest, but not from clients. One partition has its majority on those two. A
provider's queue, and a task with a claim in doubt, are whole on the large side. The provider's one worker (Go SDK)
then starts, with the address of a node of the small side, and learns the others from it.

Right: the worker leaves that node, as it does after `unavailable`, and the claim is checked (C7, C9).
--control: only that one node is cut off, so nothing can stand in."""

import contextlib
import itertools
import subprocess
import time
from pathlib import Path

from lib.rig import CONTROL, Lab, check, lab, main, room, within
from lib.routes import names_in, replicas


def scenario(binary):
    with Lab(binary, racks="abcabc", links=True) as cluster:
        worker = cluster.folder / "worker"
        subprocess.run(["go", "build", "-o", worker, Path(__file__).parent / "lib/worker/main.go"], check=True)
        api = cluster.found(partitions=12)
        cluster.await_calm()
        held = replicas(cluster)
        small, home = next(
            (set(pair), p)
            for q in range(1, 13)
            for pair in itertools.combinations(sorted(held[q]), 2)
            for p in range(1, 13)
            if not held[p] & set(pair) and not set(pair) <= held[0]
        )
        provider, task = names_in(api, home, "hotel", 1)[0], names_in(api, home, "trip", 1)[0]
        api.set_provider(name=provider)
        cut = [n for n in cluster.nodes if n.name in small][: 1 if CONTROL else 2]
        rest = [n for n in cluster.nodes if n not in cut]
        for a, b in itertools.product(cut, rest):
            cluster.links.set(a, b, lab.DROP)
            cluster.links.set(b, a, lab.DROP)
        api = cluster.api(nodes=rest)
        attempt = api.begin(task).attempt
        api.grant(attempt, room("Alice"), provider=provider)
        api.call("Release", attempt=attempt)
        for _ in range(12):  # An earlier worker's last polls.
            with contextlib.suppress(lab.Refused):
                api.once("PollChores", at=cut[0].addr, provider=provider, timeout=0.5)
            time.sleep(0.5)
        cluster.children.append(subprocess.Popen([worker, provider, cut[0].addr]))
        began = time.monotonic()
        if within(45, lambda: not api.call("GetTask", task=task).open):
            print(f"checked after {time.monotonic() - began:.1f} s")
            return None
        check(cluster.children[-1].poll() is None, "the worker has ended")
        return "a claim in a whole partition got no check in 45 s from a worker that reaches every node"


main(scenario)
