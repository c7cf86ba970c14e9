"""An operator's key is revoked while it is making keys. One of those is not suspended, and is not in the command's list.

With --confirm the key makes one child, and keeps confirming it, which changes nothing and leaves no record until the revocation.
The control ends the calls just before the revocation.
"""

import sys
import threading
import time

from lib import rig

CONFIRMS, ROUNDS, CALLERS = "--confirm" in sys.argv, 5, 3


def one_round(cluster, admin, name):
    leaked, made, stop = cluster.key(name, "operator", name), {}, threading.Event()

    def make(at):
        child = f"{name}-{rig.new_id()}"
        made[child] = leaked.once("CreateKey", at=at, name=child, role="ROLE_OPERATOR")["secret"]

    def busy(at):
        while not stop.is_set():
            try:
                leaked.once("ConfirmKey", at=at, name=next(iter(made))) if CONFIRMS else make(at)
            except rig.Refused as refusal:
                if refusal.code == "unauthenticated":
                    return

    make(0)
    threads = [threading.Thread(target=busy, args=(n % 3,)) for n in range(CALLERS)]
    for thread in threads:
        thread.start()
    time.sleep(0.1)
    if rig.CONTROL:
        stop.set()
        for thread in threads:
            thread.join()
    said = cluster.command("key", "revoke", name, key=admin.secret)
    stop.set()
    for thread in threads:
        thread.join()
    time.sleep(1.5)

    working = []
    for key in admin.call("ListKeys")["keys"]:
        if (
            key["name"] in made
            and not key.get("suspended")
            and not key.get("revoked")
            and (
                cluster.run(
                    "key", "create", key["name"] + "-next", "--role", "operator", key=made[key["name"]]
                ).returncode
                == 0
            )
        ):
            working.append(key["name"])
    told = [line for line in said.splitlines() if any(child in line for child in working)]
    print(
        f"{name}: of {len(made)} keys that it made, {len(working)} still make operators' keys. Of those, revoke said: {told or 'nothing'}"
    )
    return bool(working)


def trial(cluster):
    cluster.start()
    admin = cluster.key("on-call", "operator", "*")
    escaped = sum(one_round(cluster, admin, f"leaked{n}") for n in range(ROUNDS))
    return escaped, f"a descendant kept working after {escaped} of {ROUNDS} revocations"


rig.main(trial)
