"""O511. A cluster is lost, and old copies of two of its three folders are left. The operator starts them with --restored, waits
in vain for the partitions to serve, and salvages them. That must not say that the folders have everything up to that start.
--control salvages the copies without starting them."""

import shutil
import time

from lib.moves import CONTROL, Cluster, main, time_to_reconcile_from


def story(lab):
    cluster = Cluster(lab, "a").init().shop()
    cluster.book("early")
    time.sleep(3)
    cluster.stop()
    for i in 0, 1:
        shutil.copytree(cluster.folder(i), lab.dir / f"copy{i}")
    cluster.start()
    time.sleep(2)
    booked = time.time()
    for n in range(5):
        cluster.book(f"trip-{n}")
    cluster.cut_power()
    for i in 0, 1:
        shutil.rmtree(cluster.folder(i))
        shutil.copytree(lab.dir / f"copy{i}", cluster.folder(i))
    if not CONTROL:
        cluster.start(0, 1, flags=["--restored"])
        time.sleep(70)
        cluster.kill(0, 1, how=15)
    print(lab.run("salvage", "--to", lab.dir / "salvaged", cluster.folder(0), cluster.folder(1)).stdout)
    print((new := Cluster(lab, "b").restore(lab.dir / "salvaged")).said)
    new.release()
    again = sum(bool(new.claim(new.begin(f"trip-{n}", "stay")).get("granted")) for n in range(5))
    if (late := time_to_reconcile_from(new.said) - booked) > 0:
        return f"the salvage claims every write until {late:.0f} s after five bookings that it lacks, and {again} are granted again"


main(story)
