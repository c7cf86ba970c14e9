"""IntentledgerChoresUnclaimed pages "no worker takes them" while a worker takes several chores a second.

A provider answers 503 at once, and 200 claims are in doubt. Their checks are slowed down, so chores stay queued. Each
batch is out for a millisecond, so a scrape hardly ever sees provider_batches_out above 0, which was all that the rule asked.
The script scrapes every second for 2 minutes, and works the expression out. The alert fires once that lasts 3 minutes.

Right: the expression is false at every scrape while checks are being made.
With --control the worker is stopped, and the expression must be true at each of the last 15."""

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
        rule.split("expr:")[1].strip()
        == "sum by (ledger_namespace, provider) (intentledger_provider_chores_unattended) > 0",
        "the rule has changed, so try it with Prometheus",
    )
    r.cluster(partitions=12)
    gateway, checks = fail_calls(r, 200)
    if CONTROL:
        r.stop(gateway)
    time.sleep(5)
    before, unattended = len(checks), []
    for _ in range(120):
        time.sleep(1)
        unattended.append(r.metric("provider_chores_unattended", "books"))
    queued, made = r.metric("provider_chores_queued", "books"), len(checks) - before
    true = all(unattended[-15:]) if CONTROL else any(unattended)
    print(f"{made} checks in 2 minutes; queued {queued}; true at {sum(map(bool, unattended))} of 120 scrapes")
    need(queued and (CONTROL or made), "no checks were queued and made")
    return true != CONTROL


main(scenario)
