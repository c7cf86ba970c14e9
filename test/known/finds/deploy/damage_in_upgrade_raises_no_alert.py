"""Damage that the upgrade from the first release finds raises no alert, since its counter begins above 0.

Prometheus scrapes a cluster of the first release, with the new deploy/alerts.yml. All nodes stop, a block of one's
state is bad, and all are upgraded. docs/upgrading.md: "the migration may be the first to find damage".

Right: IntentledgerDamageFound fires for that node. Wrong: `damage_found_total` is above 0 at its first scrape, so
`increase` is 0, and nobody is told to check the disk. --control: the same block goes bad after the upgrade, and a
restart."""

import os
import time

from lib.rig import CONTROL, Cluster, first_program, main, until, within
from lib.watch import Prometheus


def scenario(binary):
    c = Cluster(first_program()).found()
    c.must("provider", "set", "hotels")
    for i in range(600):
        c.book(f"trip-{i}", os.urandom(2000))
    prometheus, bad = Prometheus(c, c.new_key("prometheus", "reader", "default")), c.nodes[2]
    c.stop()
    for n in c.nodes:
        n.binary, n.args = binary, [*n.args, "--scrub-every", "10s"]
    if CONTROL:
        c.start()
        c.whole()
        time.sleep(12)
        c.stop()
    table = max(
        (path for path in (bad.data / "state").iterdir() if path.suffix in (".sst", ".blob")), key=os.path.getsize
    )
    with open(table, "r+b") as file:
        file.seek(table.stat().st_size // 2)
        file.write(os.urandom(512))
    c.start()
    c.whole()
    found = until(
        lambda: prometheus.value(f'intentledger_damage_found_total{{instance="{bad.addr}"}}'), "the damage to be found"
    )
    fired = within(30, lambda: "IntentledgerDamageFound" in prometheus.alerts())
    print(*[line for line in bad.log.read_text().splitlines() if "damage" in line][:3], sep="\n")
    return not fired and (
        f"damage_found_total is {found:.0f} at {bad.name}, and the alerts that are pending or firing are "
        f"{sorted(prometheus.alerts())}"
    )


main(scenario)
