"""While one node is down, the other two acknowledge a booking. Then all reboot, and those two come back with copies of
their disks from before it.

Right: the booking is remembered, or the ledger is held. Wrong: its slot is granted again.
--control: the two are started with --restored."""

from lib.rig import CONTROL, Lab, book_all, booked_again, main


def scenario(binary):
    with Lab(binary) as cluster:
        cluster.found(partitions=1)
        away, *two = cluster.nodes
        cluster.kill(away)
        api = cluster.api(nodes=two)
        book_all(api, ["earlier"])
        copies = [cluster.snapshot(node) for node in two]
        book_all(api, ["trip"])
        cluster.kill(*two)
        for node, copy in zip(two, copies, strict=True):
            cluster.roll_back(node, copy)
            node.args += ["--restored"] if CONTROL else []
        for node in cluster.nodes:
            cluster.reboot(node)
        cluster.start()
        cluster.await_whole()
        if booked_again(cluster.api(), "trip"):
            return "an acknowledged booking was forgotten with no hold, and its slot was granted again"


main(scenario)
