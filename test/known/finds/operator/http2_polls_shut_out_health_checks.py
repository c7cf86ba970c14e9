"""Workers that wait in unary calls over HTTP/2 take every connection, so health checks, metrics and `status` get none.

The nodes may open 1,024 files, which gives each 512 connections (docs/operations.md, Memory). 600 workers with an
agent's key each open a connection to n0, and wait in PollChores, as a gRPC or Connect client without the stream does.
docs/operations.md: "Health checks, metrics and `status` have room that other requests cannot take."

Right: some workers are turned away, and /healthz, /readyz, /metrics and `status` are answered.
Wrong: all four have their connections closed for as long as the workers wait, so a liveness probe kills a sound node.
With --control the workers use HTTP/1.1."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from rig import CONTROL, Cluster, Refused, contextlib, json, main, socket, ssl, time

PATH, BODY = "/intentledger.v1.Ledger/PollChores", json.dumps({"provider": "hotels", "waitMs": 30_000}).encode()


def frame(kind, flags, stream, payload=b""):
    return len(payload).to_bytes(3, "big") + bytes([kind, flags]) + stream.to_bytes(4, "big") + payload


def request(addr, key):
    if CONTROL:
        return (
            f"POST {PATH} HTTP/1.1\r\nHost: {addr}\r\nAuthorization: Bearer {key}\r\nContent-Type: "
            f"application/json\r\nContent-Length: {len(BODY)}\r\n\r\n"
        ).encode() + BODY
    fields = {
        ":method": "POST",
        ":scheme": "https",
        ":authority": addr,
        ":path": PATH,
        "authorization": f"Bearer {key}",
        "content-type": "application/json",
    }
    block = b"".join(
        bytes([0, len(name)]) + name.encode() + bytes([len(value)]) + value.encode() for name, value in fields.items()
    )
    return b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0) + frame(1, 4, 1, block) + frame(0, 1, 1, BODY)


def scenario(binary):
    with Cluster(binary) as c, contextlib.ExitStack() as workers:
        c.found(wrapper=("sh", "-c", 'ulimit -n 1024 && exec "$0" "$@"'))
        c.must("provider", "set", "hotels")
        key, node = c.new_key("workers", "agent", "default"), c.nodes[0]
        tls = ssl.create_default_context(cafile=c.ca)
        tls.set_alpn_protocols(["http/1.1" if CONTROL else "h2"])
        connected = 0
        for _ in range(600):
            with contextlib.suppress(OSError):
                raw = workers.enter_context(socket.create_connection(("127.0.0.1", int(node.addr.split(":")[1])), 5))
                workers.enter_context(tls.wrap_socket(raw, server_hostname="127.0.0.1")).sendall(
                    request(node.addr, key)
                )
                connected += 1
        print(connected, "of 600 workers connected")
        failed = {}
        for _ in range(3):
            time.sleep(1)
            for path in "/healthz", "/readyz", "/metrics":
                for conn in vars(c.local).values():  # A probe dials each time.
                    conn.close()
                vars(c.local).clear()
                try:
                    answer = c.http("GET", path, timeout=3)[0]
                except Refused as refusal:
                    answer = refusal.message
                if answer != 200:
                    failed.setdefault(path, []).append(answer)
            if (done := c.cli("status")).code:
                failed.setdefault("status", []).append(done.err)
        for what, answers in failed.items():
            print(f"{what} failed {len(answers)} of 3 times: {answers[-1]}")
        always = [what for what, answers in failed.items() if len(answers) == 3]
        return always and f"n0 runs, and had no room for {always}"


main(scenario)
