"""O513. Two backups are made to one folder, and one bit flips in the newest file. Only an old copy of a node's folder is left
beside it. `salvage` must keep the tasks of the backup's sound files. --control flips no bit."""

import json
import shutil
import time

from lib.moves import CONTROL, Cluster, main


def story(lab):
    cluster, backup = Cluster(lab, "a").init().shop(), lab.dir / "backup-a"
    time.sleep(3)
    cluster.stop()
    shutil.copytree(cluster.folder(0), lab.dir / "copy")
    cluster.start()
    for n in range(50):
        cluster.book(f"trip-{n}")
    cluster.back_up()
    sound = {file.name for file in backup.iterdir()}
    cluster.book("last")
    cluster.back_up()
    cluster.kill()
    listed = {file["name"] for file in json.loads((backup / "backup.json").read_text())["files"]}
    if not listed & sound:
        raise RuntimeError("the first files have been merged")
    if not CONTROL:
        data = bytearray((newest := backup / min(listed - sound)).read_bytes())
        data[len(data) // 2] ^= 1
        newest.write_bytes(data)
    done = lab.run("salvage", "--to", lab.dir / "salvaged", lab.dir / "copy", backup, check=False)
    print(done.stdout, done.stderr)
    if not (lab.dir / "salvaged/backup.json").exists():
        return "salvage makes nothing of a backup with one bad file, so the 50 tasks in its sound files cannot be had"
    new = Cluster(lab, "b").restore(lab.dir / "salvaged")
    if lost := sum(not new.paid(f"trip-{n}", "lodging") for n in range(50)):
        return f"{lost} of 50 tasks are lost, though the backup's sound files have them"


main(story)
