#!/usr/bin/env python3
"""A tool sends a charge of 300, records the bank's price of 309 with grant.charged, and is killed.

Like Stripe, the bank fails a known key that comes with other parameters. The control does not call grant.charged."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from rig import CONTROL, main, need


def scenario(rig):
    sent = []

    def compare_parameters(call):
        sent.append(call["amount"])
        if sent[-1] != sent[0]:
            raise ConnectionError

    rig.shop.before = compare_parameters
    rig.ts("surcharge", "plain" if CONTROL else "charged").process.wait(60)
    need(sent == [300], f"the first attempt sent {sent}")
    retry = rig.ts("surcharge", "retry").expect("ended")
    print(retry)
    if set(sent) != {300}:
        return f"the check repeated a call of 300 as {sent[1:]}, and the retry ended as {retry.get('code')}"
    need(retry["ok"], "the retry failed")


main(scenario)
