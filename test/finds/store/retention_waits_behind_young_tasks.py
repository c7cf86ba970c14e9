"""Tasks that are due under the namespace's period stay for up to a whole period more, once younger ones lie before them in the files.

The period is 60 s here. The delay grows with it: with 90d it is up to 90 days, where the manual allows one day.
The trigger is one lost history file, which the node mends. With --upgrade DIR, where DIR has the program
of 0.6.0, it is an upgrade and then the rebuild that docs/storage.md advises. --control leaves the trigger out."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from rig import CONTROL, Cluster, each, main, need, now, shutil, time, within

PERIOD, ALLOWED = 60, 25
OLD, YOUNG = [f"old-{n}" for n in range(600)], [f"young-{n}" for n in range(600)]


def judge(c):
    print(c.must("retention", "set", f"{PERIOD}s", "--yes"))
    began = now()

    def left():
        return sum(effects is not None for effects in each(c.api.effects, OLD, 4))

    within(ALLOWED, lambda: left() == 0, 1)
    late = left()
    if late:
        within(PERIOD, lambda: left() == 0, 1)
    return (
        late,
        f"{late} of {len(OLD)} tasks that were due at once could still be read after {ALLOWED} s; {left()} after {now() - began:.0f} s",
    )


def run():
    with Cluster() as c:
        if "--upgrade" in sys.argv:
            for node in c.nodes:
                node.binary = Path(sys.argv[sys.argv.index("--upgrade") + 1], "intentledger")
                node.flags = node.flags[:2]
        api = c.create(partitions=4)
        each(api.book, OLD)
        booked = now()
        time.sleep(3)
        for node in c.nodes:
            node.stop()
            node.binary = c.binary
            node.start()
            need(within(40, c.whole), "not whole after a restart")
        first_files = c.nodes[0].histories()
        time.sleep(booked + PERIOD * 1.1 + 3 - now())
        each(api.book, YOUNG)
        time.sleep(3)
        if CONTROL:
            return judge(c)
        if "--upgrade" in sys.argv:
            for node in c.nodes:
                node.stop()
                shutil.rmtree(node.data)
                node.start()
                need(within(40, c.whole), "not rebuilt")
            return judge(c)
        c.nodes[0].stop()
        first_files[0].unlink()
        Path(f"{first_files[0]}.parity").unlink()  # So small a file could be made again from its parity.
        c.nodes[0].start()
        need(within(40, c.whole) and c.lead(c.nodes[0]), "not mended")
        return judge(c)


main(run)
