"""While one node is being rebuilt, the healthy leader frees none of its log, however large that grows. The manual allows the log 1 GiB.

Node n0 is reached over a link of 8 Mbit/s. It loses its disk, and is rebuilt from 150 MB of state. Clients meanwhile write 1.5 GB.
--control leaves n0 stopped instead."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from rig import CONTROL, Cluster, contextlib, main, need, now, shutil, socket, subprocess, threading, time, within

RECEIPT, BYTES_PER_S = 100_000, 1_000_000
slow = threading.Event()


def copy(source, target, limited):
    with contextlib.suppress(OSError), source, target:
        while data := source.recv(16384):
            target.sendall(data)
            if limited and slow.is_set():
                time.sleep(len(data) / BYTES_PER_S)


def relay(listener, port):
    while True:
        near, _ = listener.accept()
        try:
            far = socket.create_connection(("127.0.0.1", port))
        except OSError:
            near.close()
            continue
        for ends in (near, far, True), (far, near, False):
            threading.Thread(target=copy, args=ends, daemon=True).start()


def log_mib(node):
    return int(subprocess.run(["du", "-sm", node.data / "log"], capture_output=True, text=True).stdout.split()[0])


def run():
    with Cluster(flags=["--memory", "1GiB"]) as c:
        subprocess.run(["go", "build", "-o", c.folder / "fill", Path(__file__).parent / "lib" / "fill.go"], check=True)
        node, leader, other = c.nodes
        threading.Thread(
            target=relay, args=(socket.create_server(("127.0.0.1", c.base + 20)), node.port + 1), daemon=True
        ).start()
        node.be_reached_at(f"127.0.0.1:{c.base + 20}")
        c.create(partitions=1)
        need(c.lead(leader), "n1 does not lead")

        def fill(name, count):
            return subprocess.Popen([c.folder / "fill", leader.addr, name, str(count), str(RECEIPT)])

        need(fill("before", 1_500).wait(60) == 0, "the first load failed")
        node.kill()
        shutil.rmtree(node.data)
        for peer in other, leader:  # A round of erasure empties their logs, so that n0 needs a snapshot.
            peer.stop()
            peer.flags += ["--erase-within", "20s"]
            peer.start()
        c.api.call("Review/CloseTask", {"task": "before-1", "retention_ms": 1})
        need(
            within(40, lambda: max(log_mib(leader), log_mib(other)) < 100, 1) and c.lead(leader),
            "the logs did not shrink",
        )
        slow.set()
        if not CONTROL:
            node.start()
            time.sleep(5)
        load, peak, end = fill("meanwhile", 15_000), 0, now() + 180
        while load.poll() is None and now() < end:
            peak = max(peak, log_mib(leader))
            time.sleep(0.5)
        load.kill()
        need(peak > 1100 or load.wait() == 0, "the load did not end")
        return peak > 1100, f"the healthy leader's log reached {peak} MiB; the healthy follower's has {log_mib(other)}"


main(run)
