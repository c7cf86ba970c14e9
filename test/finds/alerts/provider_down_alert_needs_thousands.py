"""IntentledgerProviderDown stays silent although 1,000 calls in a row have failed, and all are in doubt.

Its only input was provider_outage_seconds, and an outage needs 128 claims in doubt in one partition. With the manual's
48 partitions that is about 5,000 to 6,000 claims, which a small service never has.

Right: provider_outage_seconds rises above 0, or provider_failed_calls is past the rule's limit, and still is a minute later.
With --control the cluster has one partition."""

import re
import time
from concurrent.futures import ThreadPoolExecutor
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).parent / "lib"))
from outage import fail_calls
from rig import CONTROL, main, need


def scenario(r):
    rule = re.search(r"alert: IntentledgerProviderDown(.*?)labels:", Path("deploy/alerts.yml").read_text(), re.S)[1]
    need(
        "intentledger_provider_failed_calls" in rule and "> scalar(10 + max(intentledger_partitions) / 2)" in rule,
        "the rule has changed, so try it with Prometheus",
    )
    partitions = 1 if CONTROL else 48
    r.cluster(partitions=partitions)
    outage = 0
    with ThreadPoolExecutor() as pool:
        calls = pool.submit(fail_calls, r, 1000)
        while not calls.done():
            outage = max(outage, r.metric("provider_outage_seconds", "books"))
            time.sleep(0.5)
    doubts = r.metric("claims_waiting", "in_doubt")
    failed = r.metric("provider_failed_calls", "books")
    time.sleep(60)
    failed = min(failed, r.metric("provider_failed_calls", "books"))
    print(f"{doubts} claims in doubt, {failed} failed calls, and an outage of {outage} s")
    need(doubts >= 128, "too few calls failed")
    return outage == 0 and failed <= 10 + partitions / 2


main(scenario)
