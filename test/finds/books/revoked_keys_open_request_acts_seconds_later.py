"""A client sends the headers of two requests, its key is revoked, and 8 s later it sends their bodies.

One reads a receipt from after the revocation, and the other cancels that task. The control sends the headers late too.
"""

import http.client
import json
import time

from lib import rig

BODY_BYTES = 200


def trial(cluster):
    admin = cluster.start().key("deploy", "operator", "travel")
    leaked = cluster.key("leaked", "operator", "travel")
    admin.call("SetProvider", name="bank")
    leaked.call("GetTask", at=0, task="trip-0")

    def begin(path):
        conn = http.client.HTTPSConnection(cluster.addrs[0], context=cluster.tls, timeout=15)
        conn.putrequest("POST", "/intentledger.v1." + path)
        for header in [
            ("Content-Type", "application/json"),
            ("Content-Length", BODY_BYTES),
            ("Authorization", "Bearer " + leaked.secret),
        ]:
            conn.putheader(*header)
        conn.endheaders()
        return conn

    def end(conn, **fields):
        try:
            conn.send(json.dumps(fields).ljust(BODY_BYTES).encode())
            return conn.getresponse().read().decode()
        except (OSError, http.client.HTTPException) as error:
            return repr(error)

    paths = ["Ledger/ListEffects", "Review/CloseTask"]
    early = None if rig.CONTROL else [begin(path) for path in paths]
    time.sleep(0.2)
    print(cluster.command("key", "revoke", "leaked"))
    time.sleep(8)
    admin.make("trip-1", "pay", "bank", "payment", amount=300, receipt="ch_3Nk9")
    read, close = early or [begin(path) for path in paths]
    has_read = rig.b64("ch_3Nk9") in end(read, task="trip-1")
    print(end(close, task="trip-1", cancel=True, note="mine"))
    has_cancelled = "closure" in admin.call("DescribeTask", task="trip-1")
    return (
        has_read or has_cancelled,
        f"8 s after its revocation the key has read a new receipt: {has_read}; and cancelled its task: {has_cancelled}",
    )


rig.main(trial)
