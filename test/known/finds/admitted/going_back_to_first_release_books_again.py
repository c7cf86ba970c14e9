"""A cluster of the first release is upgraded, books a room, and goes back as docs/upgrading.md says.

Right: a retry is not granted that room. Wrong: it is, since the copies lack the booking and that release has no hold.
--control: the room is booked before the upgrade."""

import shutil

from lib.rig import CONTROL, FIRST, Lab, book_all, booked_again, main, release


def scenario(binary):
    old = release(FIRST) / "bin/intentledger"
    with Lab(binary) as cluster:
        book_all(cluster.found(partitions=1, binary=old), ["trip" if CONTROL else "earlier"])
        cluster.stop()
        copies = [shutil.copytree(node.data, f"{node.data}-copy") for node in cluster.nodes]
        cluster.start(binary=binary)
        cluster.await_whole()
        book_all(cluster.api(), ["later" if CONTROL else "trip"])
        cluster.stop()
        for node, copy in zip(cluster.nodes, copies, strict=True):
            cluster.roll_back(node, copy)
        cluster.start(binary=old)
        cluster.await_whole()
        if booked_again(cluster.api(), "trip"):
            return "the room that was booked after the upgrade was granted again"


main(scenario)
