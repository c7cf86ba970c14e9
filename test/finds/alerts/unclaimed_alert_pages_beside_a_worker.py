"""IntentledgerChoresUnclaimed pages "no worker takes them" while a worker takes several chores a second.

A provider answers 503 at once, and 200 claims are in doubt. Their checks are slowed down, so chores stay queued. Each
batch is out for a millisecond, so a scrape hardly ever sees provider_batches_out above 0, which is all that the rule asks.
The script plays 15 scrapers, each every 15 s for 2 minutes, and works the expression out. The alert fires once that lasts 3 minutes.

Right: the expression is false for all of them while checks are being made.
With --control the worker is stopped, and the expression must be true."""

import re
import time
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).parent / "lib"))
from outage import fail_calls
from rig import CONTROL, main, need


def scenario(r):
    rule = re.search(r"alert: IntentledgerChoresUnclaimed(.*?)for:", Path("deploy/alerts.yml").read_text(), re.S)[1]
    need(
        "max_over_time(intentledger_provider_batches_out[2m])) == 0\n          or" in rule,
        "the rule has changed, so try it with Prometheus",
    )
    r.cluster(partitions=12)
    gateway, checks = fail_calls(r, 200)
    if CONTROL:
        r.stop(gateway)
    time.sleep(5)
    before, out = len(checks), []
    for _ in range(120):
        time.sleep(1)
        out.append(r.metric("provider_batches_out", "books"))
    queued, made = r.metric("provider_chores_queued", "books"), len(checks) - before
    blind = sum(max(out[start::15]) == 0 for start in range(15))
    true = queued > 0 and blind > 0
    print(f"{made} checks in 2 minutes; queued {queued}; {blind} of 15 scrapers saw no batch out")
    need(CONTROL or made, "no checks were made")
    return true != CONTROL


main(scenario)
