"""MCP proxy: one that starts while the cluster is out of reach answers nothing, not even `initialize`, and exits
after 22 s.

The provider has been set by an earlier start. Two of three nodes are then down for 30 s. In that time a host starts
a proxy, and an operator starts one with `--chores-only`.

Right: "If the cluster is out of reach, protected calls are refused" (mcp.md), while read-only tools pass through.
Its only exits are for a closed upstream and a refused key. So the search is answered, the same session books once
the nodes are back, and the chores are served. In the control the outage begins just after the proxies have
started."""

import time
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import hotel
import rig


def scenario():
    with rig.Cluster() as cluster:
        config, env, wrong = hotel.config(cluster.folder / "books.db"), {"TRIP_ID": "9"}, []
        rig.Host(cluster, config, env=env).process.stdin.close()

        def outage():
            cluster.kill(1)
            cluster.kill(2)
            return time.monotonic() + 30

        back = None if rig.CONTROL else outage()
        host, chores = (
            rig.Host(cluster, config, env=env, greet=False),
            rig.Host(cluster, config, "--chores-only", env=env, greet=False),
        )
        if not host.greet(28):
            wrong.append("the host's `initialize` had no answer")
        if rig.CONTROL:
            time.sleep(2)
            back = outage()
        if not rig.succeeded(host.wait(host.begin("search"), 5)):
            wrong.append("a read-only tool had no answer")
        time.sleep(max(back - time.monotonic(), 0))
        cluster.start(1)
        cluster.start(2)
        if (
            not rig.until(lambda: host.over or rig.succeeded(host.call("book", hotel="Harbour", guest="ada")), 60, 1)
            or host.over
        ):
            wrong.append("the session could not book after the outage")
        for name, proxy in (("the host's proxy", host), ("the proxy for chores", chores)):
            if proxy.process.poll() is not None:
                print(f"{name}: {proxy.log.read_text().strip()}")
                wrong.append(f"{name} exited with {proxy.process.returncode}")
    return "; ".join(wrong)


rig.main(scenario)
