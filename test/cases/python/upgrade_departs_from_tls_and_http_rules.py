"""A node with TLS ends an upgraded stream, over a message with flags. It is also asked for the upgrade over HTTP/1.0.
Right: it sends close_notify before it closes (RFC 8446, 6.1), as it does after a wrong key. It ignores an upgrade in HTTP/1.0 (RFC 9110, 7.8)."""

import socket
import ssl
import subprocess

from kit import BIN, DIR, control, outcome, play, refused, show, verdict
from run import free_ports


def main():
    certs, port = DIR / "certs", free_ports(2)
    node = f"127.0.0.1:{port}"
    subprocess.run([BIN, "certs", "--dir", certs, "127.0.0.1"], check=True)
    subprocess.Popen([BIN, "node", "--data", DIR / "node", "--listen", node, "--certs", certs / "nodes/127.0.0.1"])
    subprocess.run(
        [BIN, "init", "--addr", node, "--replicas", "1", "--ca", certs / "ca.crt", "--key-file", certs / "first.key"],
        check=True,
    )
    context, key = ssl.create_default_context(cafile=certs / "ca.crt"), (certs / "first.key").read_text().strip()
    context.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF

    def exchange(version, key):
        head = [
            f"POST /intentledger.v1.Stream/Exchange HTTP/{version}",
            f"Host: {node}",
            f"Authorization: Bearer {key}",
        ]
        head += [
            "Connection: Upgrade",
            "Upgrade: connect-stream",
            "Content-Type: application/connect+proto",
            "Content-Length: 0",
        ]
        tcp = socket.create_connection(("127.0.0.1", port), timeout=20)
        with context.wrap_socket(tcp, server_hostname="127.0.0.1", suppress_ragged_eofs=False) as tls:
            tls.sendall("\r\n".join(head).encode() + b"\r\n\r\n\x01\0\0\0\0")
            return tls.recv(12), outcome(lambda: b"".join(iter(lambda: tls.recv(4096), b"")))

    status, end = exchange("1.1", "wrong")
    control(b"101" in status and not refused(end), f"with a wrong key: {status}, {show(end)}")
    (_, end), (status, _) = exchange("1.1", key), exchange("1.0", key)
    verdict(
        not refused(end) and b"101" not in status, f"the stream ended with {show(end)}; HTTP/1.0 was answered {status}"
    )


play(main)
