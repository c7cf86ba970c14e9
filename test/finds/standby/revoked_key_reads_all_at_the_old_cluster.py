#!/usr/bin/env python3
"""After a switch the old cluster keeps running, as the command advises. A key that may back up is then revoked, at both clusters.

It must read no receipt any more. --control: it is revoked before the switch.
"""

import base64
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from pair import CONTROL, Cluster, Refused, main

SECRET = "passport-X1234567"


def story(lab):
    lab.secure()
    first, second = Cluster(lab, "a"), Cluster(lab, "b")
    first.init(4).cli("provider", "set", "hotel")
    first.book("trip", receipt=SECRET)
    leaked = first.cli("key", "create", "backups", "--role", "operator", "--namespace", "*", "--allow", "backup").stdout
    if CONTROL:
        first.cli("key", "revoke", "backups")
    second.stand_by(first).switch_from(first)
    if not CONTROL:
        second.cli("key", "revoke", "backups")
        print(
            "revoking it at the old cluster:",
            first.cli("key", "revoke", "backups", "--timeout", "3s", check=False).stderr,
        )
    time.sleep(5)
    for partition in range(1, 5):
        try:
            page = first.call("Backup/ReadTasks", {"partition": partition}, key=leaked, patience=3)
        except Refused as refusal:
            print(f"partition {partition}: {refusal}")
            continue
        if SECRET.encode() in base64.b64decode(page.get("entry", "")):
            return (
                "the revoked key still reads every request and receipt from the old cluster, where it cannot be revoked"
            )


main(story)
