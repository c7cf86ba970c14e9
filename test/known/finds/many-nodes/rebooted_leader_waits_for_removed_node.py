"""A node is drained. Just then the leader of some of its partitions loses its links to their other replicas, with
writes in hand, and loses power a second later. The drain ends without it, and the drained node is removed. The
leader's machine starts again, with its own disk.

Right: it rejoins all its partitions with no operator, since all their voters are up. A later reboot of another node
stops nothing. --control sends no writes at the cut."""

import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from big import CONTROL, Big, Refused, groups, holders, members, must, new_id, play, say, time, unrest
import contextlib

PATIENCE = 45


def scenario(built, folder):
    c = Big(built, folder, "abcabc", cables=True)
    held = holders(c.found(partitions=6))
    keepers = [c.named(name) for name in held[0]]
    leader, other, leaver = (n for n in c.nodes if n not in keepers)
    api = c.api([leader], timeout=1)

    def led_there(task):
        """Whether a new attempt of the task counts at the leader."""

        def live(status):
            return sum(
                int(r.live_attempts or 0)
                for p in status.partitions
                for r in p.replicas
                if members(status)[r.node].name == leader.name
            )

        before = live(c.status())
        api.begin(task)
        return live(c.status()) > before

    task = next(task for task in (f"trip{i}" for i in range(200)) if led_there(task))

    def write():
        with contextlib.suppress(Refused):
            api.once("Begin", task=task, step=new_id(), attempt_id=new_id(), lease_ms=3_600_000)

    c.cut([link for n in (other, leaver) for link in ((leader, n), (n, leader))])
    time.sleep(0.01)
    for _ in range(0 if CONTROL else 14):
        threading.Thread(target=write, daemon=True).start()
        time.sleep(0.006)
    api.once("Admin/Drain", node=leaver.name)
    for _ in range(10):  # As the drain command does.
        threading.Thread(target=c.status, args=[leader], daemon=True).start()
        time.sleep(0.05)
    time.sleep(0.5)
    c.stop(leader)
    c.reboot(leader)
    code, text = c.cli("remove", leaver.name, "--timeout", "60s", at=keepers[0])
    must(code == 0, text)
    say(text.splitlines()[-1])
    c.stop(leaver)
    c.nodes.remove(leaver)
    c.cut([])
    time.sleep(1)

    c.start(leader)
    if c.at_rest(PATIENCE):
        return []
    waits = unrest(c.status(keepers[0]))
    say(*waits)
    c.stop(leader)
    c.start(leader)
    say("another restart helps:", bool(c.at_rest(10)))
    c.stop(other)
    c.reboot(other)
    c.start(other)
    c.at_rest(20)
    status = c.status(keepers[0])
    stopped = [n for n, group in enumerate(groups(status)) if not group.serving]
    say("20 s after a reboot of", other.name + ":", *(line + "." for line in unrest(status)))
    return [
        (
            f"{PATIENCE} s after its start, with every member up, {waits[0]}; after a reboot of {other.name}, "
            f"partitions {stopped} do not serve"
        )
    ]


play(scenario)
