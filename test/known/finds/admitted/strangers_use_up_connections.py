"""Clients with no key fill a secured node's connections. Each sends a request's headers, and never its body.

The node may open 400 files, so it takes 200 connections.

Right: a client with a key is served meanwhile. Wrong: it is refused. --control: there are 20 strangers."""

import contextlib
import socket
import ssl

from lib.rig import CONTROL, Lab, book_all, check, main, readable

HEADERS = (
    b"POST /intentledger.v1.Ledger/GetTask HTTP/1.1\r\n"
    b"Host: ledger\r\nContent-Type: application/json\r\nContent-Length: 1000\r\n\r\n"
)


def scenario(binary):
    with Lab(binary, certs=True) as cluster, contextlib.ExitStack() as strangers:
        book_all(cluster.found(partitions=1, wrapper=["prlimit", "--nofile=400"]), ["trip"])
        host, port = cluster.addrs[0].split(":")
        tls, connected = ssl.create_default_context(cafile=cluster.certs / "ca.crt"), 0
        for _ in range(20 if CONTROL else 260):
            with contextlib.suppress(OSError):
                plain = strangers.enter_context(socket.create_connection((host, int(port)), timeout=5))
                strangers.enter_context(tls.wrap_socket(plain, server_hostname=host)).sendall(HEADERS)
                connected += 1
        check(connected >= 20, "the strangers could not connect")
        if not any(readable(cluster.api(nodes=cluster.nodes[:1]), "trip") for _ in range(5)):
            return f"with {connected} connections that have shown no key, a client with a key was refused five times"


main(scenario)
