"""A node that has lost its peers, but is still scraped, raises no alert. Every partition is then one failure from an
outage.

Of three nodes, one's peer port is closed, as by a firewall that lets port 7400 through. It takes no more writes.
docs/monitoring.md: the alerts cover "lost partitions and nodes".

Right: some alert of deploy/alerts.yml is pending or firing, as it is for a node that is down. Wrong: none is. The
script then stops one more node, to show that the majority was at risk. --released: in place of the firewall, one
node is left on the first release when the others are upgraded. --control: the node is killed."""

import contextlib
import select
import signal
import socket
import sys
import threading
import time

from lib.rig import CONTROL, Cluster, cleanup, first_program, main, need, ports
from lib.watch import Prometheus

RELEASED = "--released" in sys.argv


class Port:
    """Passes connections on, until it is closed."""

    def __init__(self, to):
        self.port, self.to, self.open = ports(1), to, True
        self.listener = cleanup.enter_context(socket.create_server(("127.0.0.1", self.port)))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self.carry, args=self.listener.accept()[:1], daemon=True).start()

    def carry(self, near):
        with near, contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self.to)) as far:
            while self.open:
                for source in select.select([near, far], [], [], 0.1)[0]:
                    if not (data := source.recv(1 << 16)):
                        return
                    (far if source is near else near).sendall(data)

    def close(self):
        self.open = False
        self.listener.shutdown(socket.SHUT_RDWR)


def scenario(binary):
    c = Cluster(first_program() if RELEASED else binary)
    a, b, lost = c.nodes
    if not RELEASED:
        firewall = Port(int(lost.peer.split(":")[1]))
        lost.peer = f"127.0.0.1:{firewall.port}"
        for n in c.nodes:
            n.args[n.args.index("--join") + 1] = f"{a.addr},{b.addr}"
        lost.args += ["--advertise-peer", lost.peer]
    c.found()
    c.must("provider", "set", "hotels")
    prometheus = Prometheus(c, c.new_key("prometheus", "reader", "default"))
    need(not prometheus.alerts(), "an alert is raised before the fault")
    if RELEASED:
        c.stop()
        c.binary = a.binary = b.binary = binary
        c.start()
    elif not CONTROL:
        firewall.close()
    if CONTROL:
        c.stop(lost, by=signal.SIGKILL)
    for i in range(24):
        c.book(f"trip-{i}")
    raised = prometheus.steady(140)  # Past --repair-after.
    copies = [
        sum(r["role"] in ("leader", "follower") for r in p["replicas"]) for p in c.call("Admin/Status")["partitions"]
    ]
    print(
        "working copies of each partition:", copies, "- up:", prometheus.value("sum(up)"), "- alerts:", sorted(raised)
    )
    print("peers_silent:", [value for _, value in prometheus.query("intentledger_peers_silent")])
    need(set(copies) == {2}, "the node was not cut off")
    c.stop(b)
    time.sleep(3)
    need(c.cli("status").code == 1, "the cluster outlived a second node")
    return not raised and (
        f"{lost.name} has been out of every partition for 140 s with no alert pending, and one more stop "
        f"took all {len(copies)} down"
    )


main(scenario)
