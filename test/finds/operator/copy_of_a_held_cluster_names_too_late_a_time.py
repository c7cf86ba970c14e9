"""O501. A cluster is restored from a backup that lacks five bookings. It is backed up while it is still held, and is
lost before anybody has reconciled. The second restore must name a time to reconcile from that is before those bookings.
--standby gives it a standby and promotes that. --control salvages its folders, which gives the right time."""

import sys
import time

from lib.moves import CONTROL, Cluster, main, time_to_reconcile_from


def story(lab):
    first = Cluster(lab, "a").init().shop()
    first.book("early")
    first.back_up()
    time.sleep(1)
    booked = time.time()
    for n in range(5):
        first.book(f"trip-{n}")
    time.sleep(5)
    held = first.lose_and_restore()
    if CONTROL:
        held.stop()
        lab.run("salvage", "--to", lab.dir / "salvaged", *map(held.folder, range(3)))
        said = (last := Cluster(lab, "c").restore(lab.dir / "salvaged")).said
    elif "--standby" in sys.argv:
        (last := Cluster(lab, "c").stand_by(held)).follow(held)
        held.kill()
        said = last.promote().stdout
    else:
        if held.tool("backup", "--to", lab.dir / f"backup-{held.name}").returncode:
            return None
        said = (last := held.lose_and_restore()).said
    print(said)
    last.release()
    again = sum(bool(last.claim(last.begin(f"trip-{n}", "stay")).get("granted")) for n in range(5))
    if (late := time_to_reconcile_from(said) - booked) > 0:
        return f"the time to reconcile from is {late:.0f} s after the bookings that are missing, and {again} of 5 are granted again"


main(story)
