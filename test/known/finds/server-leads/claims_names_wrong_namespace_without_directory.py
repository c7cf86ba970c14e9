"""Six secured nodes. Claims wait in the namespace `travel`. The directory's three nodes are killed, and an operator
of `travel` runs `claims`.

Right: the list is of `travel`, and does not say that it is of another namespace. --control kills no node."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from base import CONTROL, ONE_LOOP, Lab, calm, check, holders, play, say


def scenario(binary):
    with Lab(binary, racks="abcabc", certs=True, flags=ONE_LOOP) as cluster:
        cluster.found(partitions=6)
        calm(cluster)
        keepers = holders(cluster, 0)
        other = next(node for node in cluster.nodes if node not in keepers)
        cluster.key = cluster.new_key("travel-desk", "travel", "OPERATOR")
        api = cluster.api(nodes=[other])
        api.set_provider(name="inn")
        for i in range(12):
            attempt = api.begin(f"trip-{i}").attempt
            api.grant(attempt, dict(kind="lodging"))
            api.call("Release", attempt=attempt)
        time.sleep(1)
        if not CONTROL:
            cluster.kill(*keepers)
        code, said = cluster.cli("claims", "--addr", other.addr)
        say(f"exit {code}: {said}")
        check("trip-" in said, "no claim was listed")
        return (
            ["a list of the claims of `travel` says that it is of the namespace default"] if "default" in said else []
        )


play(scenario)
