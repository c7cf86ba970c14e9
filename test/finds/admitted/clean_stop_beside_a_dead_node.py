"""What any fix of J14 must keep. C is down, and A is stopped cleanly and imaged. Then B is frozen, and C and A start.

Right: A and C serve. And after C dies, B returns and A boots from the image, their booking is not granted again."""

import shutil
from pathlib import Path

from lib.damage import readable
from lib.rig import Lab, book_all, booked_again, main, waits_for, within


def scenario(binary):
    with Lab(binary) as cluster:
        book_all(cluster.found(partitions=1), ["trip"])
        c, a, b = cluster.nodes
        cluster.kill(c)
        within(15, lambda: readable(cluster.api(nodes=[a, b]), "trip"))
        cluster.stop(a)
        # An image of the disk keeps its files' birth times, so nothing shows it to be a copy.
        image = shutil.copytree(a.data, cluster.folder / "image", ignore=shutil.ignore_patterns("intentledger-born-*"))
        cluster.pause(b)
        cluster.start(c, a)
        if not within(15, lambda: readable(cluster.api(nodes=[c, a]), "trip")):
            return f"two restarted nodes of three served nothing for 15 s: {waits_for(cluster)}"
        book_all(cluster.api(nodes=[c, a]), ["later"])
        cluster.kill(c, a)
        shutil.rmtree(a.data)
        Path(image).rename(a.data)
        cluster.reboot(a)
        cluster.resume(b)
        cluster.start(a)
        if within(15, lambda: booked_again(cluster.api(nodes=[a, b]), "later")):
            return "a booking was lost, and granted again"


main(scenario)
