#!/usr/bin/env python3
"""A proxy is killed just after the bank has captured a hold. The next session asks to cancel that payment.

In the control, the proxy is killed once it has answered."""

import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from rig import CONTROL, Host, main, need, until
from shop import mcp_config


def scenario(rig):
    first = Host(rig, mcp_config(), "9")
    first.must("harbour_book", guest="ann", hotel="Harbour", check_in="2030-05-03", check_out="2030-05-06", cents=300)
    sale = first.must("authorize", guest="ann", cents=500)["id"]
    if not CONTROL:
        rig.shop.after = lambda _: first.kill()
    first.call("capture", id=sale, cents=300)
    first.kill()
    need(rig.shop.paid("ann") == 300, "nothing was captured")
    second, arguments = Host(rig, mcp_config(), "9"), {"id": sale}
    for _ in range(4):  # The lease runs out and the check ends meanwhile.
        _, text = second.call("reverse", **arguments)
        arguments |= dict(re.findall(r'"(despite)": "(\w+)"', text))
        if until(lambda: rig.shop.paid("ann") == 0, 6):
            return None
    return f"the trip's one payment still stands after four tries in 24 s, and the model is told: {text}"


main(scenario)
