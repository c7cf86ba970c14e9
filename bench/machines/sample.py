"""Records a machine once a second, for table.py. bench/machines.sh starts it.

Each line of samples.gz holds the time, and by how much each number has changed since the last line.
A number's name begins with its source: "machine", or a process in the folder running/.
Samplers also echo each other's UDP packets, which times the network.
"""

import gzip
import http.client
import json
import os
import random
import re
import socket
import ssl
import struct
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

Numbers = Iterator[tuple[str, float]]

CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
METRIC = re.compile(
    r"^(?:intentledger_)(?!provider_|account_|job_|scrub_|certificate|authority|eras|oldest)(\w+)(?:\{(.*)\})? (\S+)$",
    re.M,
)
HISTOGRAMS_EVERY_S = 5
PING_EVERY_S = 0.05
PING = struct.Struct("dd")  # When it was sent, and when it was echoed or 0.


def machine() -> Numbers:
    ticks = Path("/proc/stat").read_text().split("\n", 1)[0].split()[1:]
    yield from ((f"{state}_ms", 10 * int(n)) for state, n in zip(CPU_STATES, ticks, strict=False))
    yield "cores", os.cpu_count() or 0
    names, values = (
        line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:")
    )
    yield from (
        (name, int(n))
        for name, n in zip(names, values, strict=True)
        if name in ("OutSegs", "RetransSegs", "ActiveOpens", "PassiveOpens")
    )
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        device, *counts = line.replace(":", " ").split()
        yield f"sent_packets {device}", int(counts[9])
        yield f"sent_kib {device}", int(counts[8]) >> 10
    for resource in ("cpu", "io"):
        with suppress(OSError):
            yield (
                f"{resource}_pressure_ms",
                int(Path("/proc/pressure", resource).read_text().split()[4].removeprefix("total=")) // 1000,
            )


def process(pid: str) -> Numbers:
    folder = Path("/proc", pid)
    stat = (folder / "stat").read_text().rpartition(")")[2].split()
    threads = [(thread / "schedstat").read_text().split() for thread in (folder / "task").iterdir()]
    yield "user_ms", 10 * int(stat[11])
    yield "system_ms", 10 * int(stat[12])
    yield "rss_mib", int(stat[21]) >> 8
    yield "runnable_ms", sum(int(thread[1]) for thread in threads) // 10**6
    yield "switches", sum(int(thread[2]) for thread in threads)
    yield "files", (folder / "fd").stat().st_size or len(os.listdir(folder / "fd"))


class Scraper:
    """Reads nodes' metrics, on a connection that it keeps for each."""

    def __init__(self) -> None:
        self.tls = ssl.create_default_context(cafile=os.environ["INTENTLEDGER_CA"])
        self.connections: dict[str, http.client.HTTPSConnection] = {}

    def metrics(self, addr: str, histograms: bool) -> Numbers:
        connection = self.connections.pop(addr, None) or http.client.HTTPSConnection(
            addr, context=self.tls, timeout=0.25
        )
        connection.request("GET", "/metrics", headers={"Authorization": "Bearer " + os.environ["INTENTLEDGER_KEY"]})
        text = connection.getresponse().read().decode()
        self.connections[addr] = connection
        for name, labels, value in METRIC.findall(text):
            if histograms or not name.startswith(("operation", "log_sync")):
                yield (
                    " ".join([name, *re.findall('"(.*?)"', labels)]),
                    float(value) * (1e6 if name.endswith("_sum") else 1),
                )


class Pinger:
    """Times round trips to the other samplers, and how late this machine wakes a thread that sleeps."""

    def __init__(self, hosts: list[str], port: int) -> None:
        self.peers = [(socket.gethostbyname(host), port) for host in hosts]
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind(("", port))
        self.trips_us: list[int] = []
        self.late_us = 0
        self.clock = (
            float("inf"),
            0.0,
        )  # The shortest trip to the first host, and how far this clock was ahead of that one's.
        for job in (self.send, self.receive):
            threading.Thread(target=job, daemon=True).start()

    def send(self) -> None:
        while True:
            for peer in [self.peers[0], *random.choices(self.peers, k=19)]:
                due = time.monotonic() + PING_EVERY_S
                time.sleep(PING_EVERY_S)
                self.late_us = max(self.late_us, round((time.monotonic() - due) * 1e6))
                with suppress(OSError):
                    self.socket.sendto(PING.pack(time.time(), 0), peer)

    def receive(self) -> None:
        while True:
            with suppress(OSError, struct.error):
                packet, peer = self.socket.recvfrom(PING.size)
                (sent, echoed), now = PING.unpack(packet), time.time()
                if not echoed:
                    self.socket.sendto(PING.pack(sent, now), peer)
                    continue
                self.trips_us.append(100 * round((now - sent) * 1e4))
                if peer == self.peers[0]:
                    self.clock = min(self.clock, (now - sent, (now + sent) / 2 - echoed))

    def take(self) -> dict[str, object]:
        taken = {"trips_us": self.trips_us, "late_us": self.late_us, "clock_ahead_s": round(self.clock[1], 4)}
        self.trips_us, self.late_us = [], 0
        return taken


def find(programs: list[str]) -> dict[str, list[str]]:
    found = {}
    for comm in Path("/proc").glob("[0-9]*/comm"):
        with suppress(OSError):
            if (name := comm.read_text().strip()) in programs:
                found[f"other-{name}-{comm.parent.name}"] = [comm.parent.name, "-"]
    return found


def main(reports: Path, hosts: list[str], port: int, programs: list[str]) -> None:
    pinger, scraper, others = Pinger(hosts, port), Scraper(), find(programs)
    last: dict[str, int] = {}
    with gzip.open(reports / "samples.gz", "wt") as out:
        while True:
            time.sleep(1 - time.time() % 1)
            now = time.time()
            running = {file.name: file.read_text().split() for file in (reports / "running").iterdir()}
            if "sampler" not in running:
                return
            numbers = {f"machine/{name}": n for name, n in machine()}
            for source, words in (running | others).items():
                with suppress(OSError, ValueError, http.client.HTTPException):  # It has ended, or does not answer.
                    pid, addr = words
                    numbers |= {f"{source}/{name}": n for name, n in process(pid)}
                    if addr != "-" and ") T " not in Path("/proc", pid, "stat").read_text():
                        numbers |= {
                            f"{source}/{name}": n
                            for name, n in scraper.metrics(addr, int(now) % HISTOGRAMS_EVERY_S == 0)
                        }
            changes = {name: change for name, n in numbers.items() if (change := round(n) - last.get(name, 0))}
            last |= {name: round(n) for name, n in numbers.items()}
            print(
                json.dumps({"at": round(now, 3), "changes": changes} | pinger.take(), separators=(",", ":")), file=out
            )


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2].split(","), int(sys.argv[3]), sys.argv[4:])
