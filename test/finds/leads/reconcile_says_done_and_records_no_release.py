#!/usr/bin/env python3
"""A card is held for 500, and 300 is captured. The bank releases the rest with that capture, and lists both under the capture's id.

`reconcile --apply` must record the release, or not say that it has. --control: the release has an id of its own.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from rig import CONTROL, Cluster, main


def story(lab):
    c, statement = Cluster(lab, "n").init().shop(), lab.dir / "statement.csv"
    for purpose, amount, receipt in ("hold", 500, '"auth_1"'), ("capture", 300, '"cap_1"'):
        c.book(
            "trip",
            purpose,
            receipt,
            kind="payment",
            provider="bank",
            amount=amount,
            terms={"purpose": f"PURPOSE_{purpose.upper()}"},
        )
    statement.write_text(
        f"id,purpose,of,amount,key\nauth_1,hold,,500,\ncap_1,capture,auth_1,300,none\n{'rel_1' if CONTROL else 'cap_1'},release,auth_1,200,none\n"
    )
    for _ in range(2):
        done = c.cli("reconcile", "--provider", "bank", "--file", statement, "--apply", check=False)
        print(f"{done.stdout}{done.stderr}exit {done.returncode}")
    held = sum(int(e.get("held", 0)) for e in c.call("Ledger/ListEntries", {"task": "trip"})["entries"])
    print(c.cli("task", "entries", "trip").stdout)
    if held and not done.returncode:
        return f"reconcile says twice that it has recorded the release, and exits with 0, but the ledger still holds {held}"


main(story)
