"""What the scripts share that watch idle tasks become live all at once."""

import time

from rig import say

LIMIT_MIB = 1024
CONTAINER_MIB = LIMIT_MIB * 5 // 4  # By default --memory is four fifths of the container's limit.
TRIPS = 300_000


def book(c, *flags):
    trips = c.fleet("book", "-n", TRIPS, "-bytes", 1000, *flags)
    trips.wait(120)
    if c.latest("book", "done") != TRIPS or c.probe()[0] < 12 or peak(c) > LIMIT_MIB:
        raise RuntimeError("the cluster did not carry the bookings: " + c.log("book")[-300:])
    say(f"{TRIPS} trips are booked, and no node has taken more than {peak(c)} MiB")


def peak(c):
    return max(c.mib(n, "VmHWM") for n in range(3))


def outgrows(c, metric, seconds):
    """Whether every node passes its container's limit in that time, or any dies."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        time.sleep(5)
        sizes = [c.mib(n, "VmHWM") for n in range(3)]
        say(f"{sizes} MiB; {metric} {c.total(metric)}; {c.probe()[0]} of 12 new tasks served")
        if min(sizes) > CONTAINER_MIB or any(node.poll() is not None for node in c.nodes.values()):
            return True
    return False


def verdict(c, metric, seconds):
    if not outgrows(c, metric, seconds):
        return peak(c) > LIMIT_MIB * 1.1, f"the largest node took {peak(c)} MiB, with --memory 1GiB"
    first = peak(c)
    say("killing the nodes as their containers would, and starting them again")
    for n in range(3):
        c.stop(n)
    for n in range(3):
        c.start(n)
    outgrows(c, metric, 40)
    return (
        True,
        f"with --memory 1GiB all nodes passed {CONTAINER_MIB} MiB together (the largest {first}); after a restart one took {peak(c)}",
    )
