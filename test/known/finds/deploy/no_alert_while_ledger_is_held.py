"""A held ledger refuses every new attempt, and its metrics and alerts say that all is well.

Three nodes are started once with `--restored`, as after their disks were put back. A restore and `vouch` bring the
same hold. docs/monitoring.md: `partitions`, less the sum of `partitions_led`, is "those that cannot serve".

Right: while no attempt can begin and `status` exits with 1, some alert of deploy/alerts.yml is pending or firing.
Wrong: none is, `/readyz` is 200, and no partition counts as down. --control: the nodes restart without the flag, and
attempts begin."""

import uuid

from lib.rig import CONTROL, Cluster, Refused, main, need, now
from lib.watch import Prometheus


def scenario(binary):
    c = Cluster(binary).found()
    c.must("provider", "set", "hotels")
    c.book("trip-0")
    prometheus = Prometheus(c, c.new_key("prometheus", "reader", "default"))
    c.stop()
    c.start(flags=[] if CONTROL else ["--restored"])
    c.whole()
    refused, end = 0, now() + 40
    for i in range(1, 25):
        try:
            c.call("Begin", task=f"trip-{i}", step="book", attemptId=uuid.uuid4().hex, leaseMs=600_000)
        except Refused as error:
            refused, why = refused + 1, error
    raised = prometheus.steady(end - now())
    need(prometheus.value("sum(up)") == 3, "a node is not scraped")
    print(
        f"{refused} of 24 Begins refused. status exits with {c.cli('status').code}. /readyz:",
        [c.http("GET", "/readyz", at=n)[0] for n in c.nodes],
    )
    print(
        "partitions that cannot serve, by the metrics:",
        prometheus.value("max(intentledger_partitions) - sum(intentledger_partitions_led)"),
    )
    print("alerts:", sorted(raised))
    need(bool(refused) != CONTROL, "the hold is not as it was staged")
    return refused and not raised and f"no alert is pending or firing, while every Begin ends in {str(why)[:90]}"


main(scenario)
