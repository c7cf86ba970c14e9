"""A backup's folder and a standby's spool share a small disk, which is filled at random moments under load. Then both copies are compared with the record.

unshare --map-root-user --mount python3 full_disks.py SEED"""

import contextlib
import os
import random
import shutil
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, main, new_id

dice = random.Random(int(sys.argv[1]))


def story(lab):
    disk, booked, stop, wrong = lab.dir / "disk", {}, threading.Event(), []
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", disk], check=True)
    first, second = Cluster(lab, "a", flags=["--erase-within", "20s"]).init().shop(), Cluster(lab, "b")

    def load():
        while not stop.wait(0.03):
            task = new_id()
            token = first.book(task, receipt=os.urandom(1000).hex())
            if random.random() < 0.1:
                first.call("Review/CloseTask", {"task": task, "retentionMs": 1})
                token = None
            booked[task] = token

    threads = [threading.Thread(target=load, daemon=True) for _ in range(8)]
    [t.start() for t in threads]
    time.sleep(10)
    second.stand_by(first)

    def fill():
        with open(disk / "ballast", "wb") as file, contextlib.suppress(OSError):
            os.posix_fallocate(
                file.fileno(),
                0,
                max(4096, shutil.disk_usage(disk).free - dice.choice([0, 8192, 100_000, 1_000_000, 2_000_000])),
            )

    for n in range(30):
        if n < 10:  # The first copy needs the spool.
            fill()
        follow = lab.start(
            "standby", "follow", "--from", first.addr, "--addr", second.addr, "--spool", disk, log=f"follow{n}"
        )
        backup = lab.start(
            "backup", "--addr", first.addr, "--to", disk / "backup", *["--follow"] * (n % 3 > 0), log=f"backup{n}"
        )
        if n >= 10:
            time.sleep(dice.choice([0, 0, 0.05, 0.2, 2]))
            fill()
        time.sleep(2)
        for name, process in ("follow", follow), ("backup", backup):
            ran = process.poll() is None
            process.terminate()
            print(
                n,
                name,
                "ran on" if ran else f"exit {process.wait()}",
                process.wait(),
                lab.log(f"{name}{n}").strip()[-70:].replace("\n", " "),
            )
        checked = lab.run("restore", "--from", disk / "backup", "--check", check=False)
        if "damaged:" in checked.stderr:
            wrong.append(checked.stderr)
        time.sleep(12 * (n % 8 == 7))  # Rounds of erasure empty the logs, so that the next catch-up needs the spool.
        if n % 8 != 7 and dice.random() < 0.6:
            (disk / "ballast").unlink()
    (disk / "ballast").unlink(missing_ok=True)
    stop.set()
    [t.join() for t in threads]
    time.sleep(4)
    first.cli("backup", "--to", disk / "backup")
    second.switch_from(first)
    first.kill()
    third = Cluster(lab, "c")
    lab.run("restore", "--from", disk / "backup", "--addr", third.addrs[0], "--partitions", 3)
    subprocess.run(["umount", disk], check=True)
    for c in second, third:

        def right(task):
            return (
                [e["claim"]["token"] for e in c.call("Ledger/ListEffects", {"task": task}).get("effects", [])]
                == [booked[task]]
                if booked[task]
                else c.erased(task)
            )

        with ThreadPoolExecutor(8) as pool:
            wrong += [(c.name, task) for task, ok in zip(booked, pool.map(right, booked), strict=False) if not ok]
    print(len(booked), "tasks")
    return wrong and f"{len(wrong)} complaints: {wrong[:3]}"


main(story)
