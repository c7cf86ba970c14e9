"""Records the three SDKs' workers on three secured nodes while both fail, and judges the record. See README.md."""

import argparse
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "finds" / "core" / "lib"))
import check
from crew import Crew
from faults import Faults
from machines import Machines
from plain import OPENER, lab


def record(args, binary, folder):
    hub_program, go_worker = binary.with_name("hub"), binary.with_name("go-worker")
    for program, source in (hub_program, "hub"), (go_worker, "workers/go"):
        subprocess.run(["go", "build", "-o", program, f"./test/checks/sdks/{source}"], check=True)
    with Machines(binary, links=True, certs=True, disk_mb=1000) as cluster, contextlib.ExitStack() as stack:
        stack.callback(lambda: [shutil.copy(log, folder) for log in cluster.folder.glob("*log")])
        cluster.found()
        listen = f"127.0.0.1:{cluster.base + 49}"
        os.environ["INTENTLEDGER_ADDR"] = ",".join(cluster.addrs)
        os.environ.update(INTENTLEDGER_CA=str(cluster.certs / "ca.crt"), INTENTLEDGER_KEY=cluster.key)
        command = [hub_program, "--listen", listen, "--seed", str(args.seed), "--out", folder / "record.jsonl"]
        cluster.children.append(hub := subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))

        def note(**event):
            return OPENER.open(f"http://{listen}/ev", json.dumps(event).encode(), 30).read()

        def listens():
            with contextlib.suppress(OSError):
                return note(k="whole")

        lab.eventually(listens, "the hub")
        faults = Faults(cluster, args.seed, note)
        with Crew(cluster, go_worker, listen, note):
            time.sleep(8)
            faults.play(args.seconds)
            hub.stdin.close()
            hub.stdout.readline()  # The steps have ended, and the last reads are to come from the disks.
            faults.strike(Faults.power_cut)
            lab.check(hub.wait(400) == 0, "the hub failed")
        cluster.expect_alive()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="picks the faults and the tasks, but not the timing")
    parser.add_argument("--seconds", type=int, default=240, help="of faults")
    parser.add_argument("--keep", type=Path, help="a folder for the record and the logs")
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    folder = args.keep or Path(tempfile.mkdtemp(prefix="sdks-"))
    folder.mkdir(parents=True, exist_ok=True)
    print("The record and the logs go to", folder, flush=True)
    with lab.product() as binary:
        record(args, binary, folder)
    return check.main(folder / "record.jsonl")


if __name__ == "__main__":
    sys.exit(main())
