"""Proxies between the nodes of a cluster, which can cut one node off from its peers. Clients still reach it."""

import contextlib
import os
import socket
import threading
import time
from pathlib import Path


class Cables:
    def __init__(self, cluster):
        self.cluster, self.cut, self.started = cluster, set(), False

    def port(self, n):
        return self.cluster.base + 12 + n

    def flags(self, n):
        nodes = range(len(self.cluster.addrs))
        if not self.started:
            self.started = True
            for to in nodes:
                threading.Thread(
                    target=self.serve, args=(socket.create_server(("127.0.0.1", self.port(to))), to), daemon=True
                ).start()
        return [
            "--advertise-peer",
            f"127.0.0.1:{self.port(n)}",
            "--join-peer",
            ",".join(f"127.0.0.1:{self.port(m)}" for m in nodes),
        ]

    def dialler(self, port, to):
        ends = [f"0100007F:{port:04X}", f"0100007F:{self.port(to):04X}"]
        names = {
            f"socket:[{row[9]}]"
            for row in map(str.split, Path("/proc/net/tcp").read_text().splitlines())
            if row[1:3] == ends
        }
        for n, node in list(self.cluster.nodes.items()):
            with contextlib.suppress(OSError):
                for file in os.listdir(f"/proc/{node.pid}/fd"):
                    with contextlib.suppress(OSError):
                        if os.readlink(f"/proc/{node.pid}/fd/{file}") in names:
                            return n

    def serve(self, listener, to):
        while True:
            near, (_, port) = listener.accept()
            threading.Thread(target=self.connect, args=(near, port, to), daemon=True).start()

    def connect(self, near, port, to):
        with near, contextlib.suppress(OSError):
            if (source := self.dialler(port, to)) is None:
                return
            with socket.create_connection(("127.0.0.1", self.cluster.base + 2 * to + 1)) as far:
                for end in (near, far):
                    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                back = threading.Thread(target=self.carry, args=(far, near, source, to), daemon=True)
                back.start()
                self.carry(near, far, source, to)
                back.join()

    def carry(self, reading, writing, a, b):
        with contextlib.suppress(OSError):
            while data := reading.recv(1 << 16):
                while (a in self.cut) != (b in self.cut):
                    time.sleep(0.02)
                writing.sendall(data)
        for end in (reading, writing):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
