#!/usr/bin/env python3
"""`backup --follow` runs as a service. One bit of an old file in its folder flips (--deleted: the file is deleted).

Then fifteen days pass on that process's two clocks, a day at a time, while bookings go on. It must read the folder weekly, and so
exit with 1, or else leave a backup that can be restored. --control: no damage. Needs cc.
"""

import json
import sys
import time
from datetime import datetime
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from rig import CONTROL, Cluster, main, wait_for

DAY = 86400


def story(lab):
    c, folder = Cluster(lab, "n").init().shop(), lab.dir / "backup"

    def saved_at():
        try:
            return datetime.fromisoformat(json.loads((folder / "backup.json").read_text())["time"]).timestamp()
        except (OSError, ValueError, KeyError):
            return 0

    for n in range(100):
        c.book(f"old-{n}")
    lab.clock("backup")
    service = lab.start("backup", "--addr", c.addr, "--to", folder, "--follow", log="backup")
    booked = time.time()
    wait_for(lambda: saved_at() > booked + 2, "the first backup")
    victim = max(folder.glob("*.facts"), key=lambda f: f.stat().st_size)
    if "--deleted" in sys.argv and not CONTROL:
        victim.unlink()
    elif not CONTROL:
        data = bytearray(victim.read_bytes())
        data[len(data) // 3] ^= 4
        victim.write_bytes(data)
    for day in range(1, 16):
        lab.clock("backup", day * DAY, day * DAY)
        for n in range(4):
            c.book(f"new-{day}-{n}")
            time.sleep(0.5)
    time.sleep(3)
    code, age = service.poll(), time.time() + 15 * DAY - saved_at()
    service.terminate()
    service.wait()
    print(
        f"after 15 days: exit code {code}, and backup.json is {age:.1f} s old; its last words: {lab.log('backup').strip().splitlines()[-2:]}"
    )
    if code is not None and (CONTROL or code != 1 or "damaged" not in lab.log("backup")):
        raise RuntimeError("the backup ended for another reason")
    if code == 1:
        return None
    c.kill()
    restored = lab.run(
        "restore", "--from", folder, "--addr", Cluster(lab, "new").addrs[0], "--partitions", 4, check=False
    )
    if restored.returncode and "damaged" not in restored.stderr:
        raise RuntimeError(restored.stderr)
    if restored.returncode:
        return f"the service ran on for 15 days with a fresh backup.json, and the restore fails: {restored.stderr.strip()[-150:]}"


main(story)
