"""A job copies the audit log out with `audit --after ID`. The ledger is restored from a fresh backup, and an operator's key is made.

Earlier, one provider was changed 150 times, so the log has dropped 50 records. The control has 50 changes.
"""

import json

from lib import rig


def trial(cluster):
    operator = cluster.start().key("deploy", "operator", "travel")
    for size in range(50 if rig.CONTROL else 150):
        operator.call("SetProvider", name="hotels", max_checks=1 + size)

    def copy(source, after):
        return json.loads(source.command("audit", "--after", str(after), "--json")).get("records", [])

    last = copy(cluster, 0)[-1]["id"]
    new = cluster.beside("new")
    cluster.command("backup", "--to", cluster.folder / "backup")
    for n in range(3):
        cluster.kill(n)
    new.command("restore", "--from", cluster.folder / "backup", "--addr", new.addrs[0])
    new.key("newcomer", "operator", "*")
    made = next(record for record in copy(new, 0) if record["subject"] == "newcomer")
    copied = made in copy(new, last)
    return (
        not copied,
        f"the job had record {last}. The new key's record is {made['id']}, and --after {last} {'lists' if copied else 'skips'} it",
    )


rig.main(trial)
