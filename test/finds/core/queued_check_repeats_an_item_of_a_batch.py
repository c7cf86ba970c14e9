"""A batch call falls in doubt while no worker polls. An operator then clears `keys_per_item`, since the provider has only
one key for a batch. No check that is handed out 5 s later may repeat an item alone, which would book it twice.

In the control the setting is cleared just before the call falls in doubt."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, intent
from story import main


def scenario(t):
    t.provider = "rail"
    t.must("SetProvider", name="rail", needs_token=True, keys_per_item=True)
    attempt = t.begin("seats")
    t.must("ClaimAll", claims=[t.wish(intent("seat", who), 40, attempt=attempt) for who in ("ann", "bob")])
    if CONTROL:
        t.must("SetProvider", name="rail", needs_token=True)
    t.act("Release")
    t.settle(t.chore("CHECK"), "UNKNOWN")
    time.sleep(2)
    t.must("SetProvider", name="rail", needs_token=True)
    time.sleep(5)
    claim = t.chore("CHECK")["claim"]
    return not claim.get("searchOnly"), f"the check has search_only: {claim.get('searchOnly', False)}"


main(scenario)
