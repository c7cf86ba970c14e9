"""IntentledgerProviderDown stays silent although 1,000 calls in a row have failed, and all are in doubt.

Its only input is provider_outage_seconds, and an outage needs 128 claims in doubt in one partition. With the manual's
48 partitions that is about 5,000 to 6,000 claims, which a small service never has.

Right: provider_outage_seconds rises above 0, or the rule looks at something else too.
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
        set(re.findall(r"intentledger_\w+", rule)) == {"intentledger_provider_outage_seconds"},
        "the rule has changed, so try it with Prometheus",
    )
    r.cluster(partitions=1 if CONTROL else 48)
    outage = 0
    with ThreadPoolExecutor() as pool:
        calls = pool.submit(fail_calls, r, 1000)
        while not calls.done():
            outage = max(outage, r.metric("provider_outage_seconds", "books"))
            time.sleep(0.5)
    doubts = r.metric("claims_waiting", "in_doubt")
    print(f"{doubts} claims in doubt, and an outage of {outage} s")
    need(doubts >= 128, "too few calls failed")
    return outage == 0


main(scenario)
