"""An operator's client raises limits, and hangs up before each answer, as after Ctrl-C, a crash or a timeout.

The control waits for the answers.
"""

import http.client
import json
import time

from lib import rig

ACCOUNTS = 20


def trial(cluster):
    operator = cluster.start().key("on-call", "operator", "travel")
    clerk = cluster.key("clerk", "operator", "travel", "--allow", "set-limit")
    names = [f"card/{n}" for n in range(ACCOUNTS)]
    for name in names:
        operator.call("SetAccount", name=name, limit=1000, currency="eur")
    clerk.call("GetAccount", at=0, name=names[0])
    for name in names:
        conn = http.client.HTTPSConnection(cluster.addrs[0], context=cluster.tls, timeout=15)
        body = json.dumps({"name": name, "limit": 9_000_000, "currency": "eur", "version": 1})
        conn.request(
            "POST",
            "/intentledger.v1.Review/SetAccount",
            body,
            {"Content-Type": "application/json", "Authorization": "Bearer " + clerk.secret},
        )
        if rig.CONTROL:
            conn.getresponse().read()
        conn.close()
    time.sleep(20)
    raised = [name for name in names if operator.call("GetAccount", name=name)["account"]["limit"] == "9000000"]
    recorded = {record["subject"] for record in operator.call("ListAudit")["records"] if record.get("actor") == "clerk"}
    unrecorded = [name for name in raised if name not in recorded]
    return (
        unrecorded,
        f"{len(raised)} limits rose from 1,000 to 9,000,000, and {len(unrecorded)} of those are not in the audit log 20 s later",
    )


rig.main(trial)
