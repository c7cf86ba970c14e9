"""XA8. A relay does not keep a node's limits on bad input.

1. One worker sends 16 claims, each in a message of its own and each with a list of 32,000 numbers. A node refuses each
   alone. The relay joins them into one message with too many parts, so the node ends the stream that all workers share.
2. A message, and the body of a JSON call, stop halfway. A node ends each after 10 s. The relay waits for ever.
Right: another worker's waiting poll is not disturbed, and the half-sent requests end within 25 s (docs/api.md).
With --control the same goes to a node.
"""

import socket
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).with_name("lib")))
import kit
from kit import lab
from wire import field, frame, receive, stream

CLAIM, POLL = 7, 15


def op(number, kind, request):
    return frame(field(1, field(1, number) + field(kind, request)))


def has_ended(conn):
    conn.settimeout(0.5)
    try:
        while conn.recv(1 << 16):
            pass
    except TimeoutError:
        return False
    except OSError:
        pass
    return True


def scenario(binary):
    with lab.Lab(binary, flags=kit.MEMORY) as cluster:
        cluster.found(1)
        cluster.await_calm(1)
        addr = cluster.addrs[0] if kit.CONTROL else kit.relay(cluster).addr
        wrong, began = [], time.time()
        half_message = stream(addr)
        half_message.sendall(frame(b"x" * 1000)[:20])
        half_call = socket.create_connection(("127.0.0.1", int(addr.split(":")[1])))
        head = f"POST /intentledger.v1.Ledger/GetTask HTTP/1.1\r\nHost: {addr}\r\nContent-Type: application/json\r\n"
        half_call.sendall(head.encode() + b"Content-Length: 100\r\n\r\n{")
        innocent, careless = stream(addr), stream(addr)
        innocent.sendall(op(1, POLL, field(1, "inn") + field(2, 5000)))
        for _ in range(5):
            time.sleep(0.3)
            careless.sendall(b"".join(op(n + 1, CLAIM, field(27, b"\1" * 32_000)) for n in range(16)))
        if b"unavailable" in (answer := receive(innocent, 10)):
            wrong.append(f"another worker's poll failed with {answer[answer.index(b'unavailable') :][:150].decode()}")
        time.sleep(began + 25 - time.time())
        wrong += [
            f"{name} is open after 25 s"
            for name, c in [("half a message", half_message), ("half a call", half_call)]
            if not has_ended(c)
        ]
        return bool(wrong), "; ".join(wrong) or "each bad request failed alone"


kit.main(scenario)
