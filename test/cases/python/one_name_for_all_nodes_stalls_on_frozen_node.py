"""Workers reach three nodes by one host name, such as that of the chart's headless Service. It is in every node's
certificate, and a mock resolver gives their addresses in a fixed order. The first node freezes, so it still accepts connections.
Right: a running worker and a new one book through the other two, as they do when that node is killed.
A client that refuses such a name at once, while all nodes are up, is fine. It needs 127.0.0.2 and 127.0.0.3, as on Linux."""

import signal
import socket
import subprocess

import intentledger as il

from kit import BIN, DIR, Shop, control, outcome, play, refused, show, together, verdict
from run import free_ports

NAME, HOSTS, CERTS = "ledger.localhost", ["127.0.0.1", "127.0.0.2", "127.0.0.3"], DIR / "certs"
inn, real_resolver = Shop("inn"), socket.getaddrinfo


def resolver(host, *rest, **named):
    return [found for one in (HOSTS if host == NAME else [host]) for found in real_resolver(one, *rest, **named)]


def cluster(port):
    addrs = [f"{host}:{port}" for host in HOSTS]
    subprocess.run([BIN, "certs", "--dir", CERTS, *(f"{host},{NAME}" for host in HOSTS)], check=True)

    def start(host):
        where = ["--data", DIR / host, "--listen", f"{host}:{port}", "--rack", host, "--join", ",".join(addrs)]
        return subprocess.Popen(
            [BIN, "node", *where, "--certs", CERTS / "nodes" / host], stderr=open(DIR / f"{host}.log", "w")
        )

    nodes = [start(host) for host in HOSTS]
    subprocess.run(
        [BIN, "init", "--addr", addrs[0], "--ca", CERTS / "ca.crt", "--key-file", CERTS / "first.key"], check=True
    )
    return addrs, nodes


def connect(addresses):
    return il.Ledger(addresses, ca=CERTS / "ca.crt", key=(CERTS / "first.key").read_text())


def book(ledger, trip):
    room = lambda a: (
        a.perform(
            il.Intent("lodging"), lambda grant: inn.act(grant.token, trip), provider=inn.name, request="room"
        ).receipt
    )
    return ledger.run(trip, "hotel", room)


def main():
    socket.getaddrinfo, port = resolver, free_ports(2)
    addrs, nodes = cluster(port)
    listing = connect(addrs)
    listing.set_provider(inn.provider())
    running = outcome(lambda: connect(f"{NAME}:{port}"))
    got = running if refused(running) else outcome(lambda: book(running, "before"))
    if isinstance(got, il.Invalid) and not inn.ever():
        verdict(True, f"the name is refused: {show(got)}")
    control(got == "before", f"with all nodes up, the name gave {show(got)}")

    nodes[0].send_signal(signal.SIGSTOP)
    got = outcome(lambda: book(listing, "listing"))
    control(got == "listing", f"a client that lists the addresses got {show(got)}")
    told = together(lambda job: book(*job), [(running, "running"), (connect(f"{NAME}:{port}"), "new")])
    verdict(told == ["running", "new"], f"the running worker got {show(told[0])}, and the new one {show(told[1])}")


play(main)
