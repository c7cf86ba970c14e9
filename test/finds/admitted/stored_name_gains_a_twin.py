#!/usr/bin/env python3
"""MO7: an invoice's task is on record under a name whose accent is a character of its own. The job comes again with the name in NFC.

Right: the invoice is not paid again. In the control the name comes as it was."""

import sys
import unicodedata
from pathlib import Path

sys.path += [str(Path(__file__).resolve().parents[2] / "checks" / folder) for folder in ("blackbox", "trips")]
from plain import CONTROL, encoded, gist
from story import PAY, main


def scenario(t):
    stored, composed = (t.beside(unicodedata.normalize(form, "café")) for form in ("NFD", "NFC"))
    terms = dict(purpose="PURPOSE_CHARGE", currency="usd")
    stored.of_task("Review/Import", intent=PAY, provider=t.provider, amount=300, terms=terms, receipt=encoded("paid"))
    again = stored if CONTROL else composed
    if not CONTROL and gist(again.try_begin("pay")) == "CLOSED":
        return False, "the name in NFC is refused"
    again.begin("pay")
    told = gist(again.claim(PAY, 300, "CHARGE"))
    return told == "granted", f"the second charge is {told}"


main(scenario)
