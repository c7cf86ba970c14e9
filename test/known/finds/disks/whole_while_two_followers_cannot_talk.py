"""The link between a partition's two followers is cut, and they share no group that either leads. Once every node
has answered 200 at /readyz?whole for 2 s, and the manual's status test passes, the leader is stopped.

Right: a gate stays shut, or every partition serves within 20 s. --control: no link is cut."""

import contextlib
import time
import urllib.request

from lib.rig import CONTROL, Cluster, Refused, check, lab, new_id, play, say, within


def whole(node):
    with contextlib.suppress(OSError):
        return (
            urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open(f"http://{node.addr}/readyz?whole", timeout=2)
            .status
            == 200
        )


def scenario(binary):
    with Cluster(binary, links=True) as c:
        c.found(partitions=1)
        leaders = {name for name, _ in c.await_calm().values()}
        check(len(leaders) == 1, "the directory and the partition have different leaders")
        a, b, middle = sorted(c.nodes, key=lambda node: node.name in leaders)
        if not CONTROL:
            c.links.set(a, b, lab.DROP)
            c.links.set(b, a, lab.DROP)
        time.sleep(3)

        def gates_open():
            for _ in range(10):
                if not all(map(whole, c.nodes)):
                    return False
                time.sleep(0.2)
            return c.settled(middle)

        if not within(30, gates_open):
            check(not CONTROL, "the gates never opened")
            return say("a gate stays shut")
        say("the gates are open; the status test passes through", [n.name for n in c.nodes if c.settled(n)])
        c.show(a)
        c.stop(middle)
        if not within(20, lambda: c.status(a).serving or c.status(b).serving):
            try:
                c.api(nodes=[a, b]).once("Begin", task="trip", step="s", attempt_id=new_id(), lease_ms=5000, timeout=5)
            except Refused as refusal:
                return [f"all gates were open, and 20 s after one node was stopped nothing serves: {refusal}"]


play(scenario)
