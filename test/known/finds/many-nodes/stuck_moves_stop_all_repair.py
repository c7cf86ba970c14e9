"""On nine nodes in three racks, two nodes that share their partitions die. Those partitions wait, as they must.
Later a third node dies, which shares nothing with them. Each of its partitions has a majority, the directory has
one, and its rack has a healthy node.

Right: the third node's replicas are rebuilt after --repair-after, and `remove` of it returns. Its partitions then
outlive one more loss. --control lets only one of the first two die."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from big import CONTROL, Big, groups, holders, play, say, time, within

REPAIR_AFTER, PATIENCE = 3, 60


def scenario(built, folder):
    c = Big(built, folder, "abcabcabc", ["--repair-after", f"{REPAIR_AFTER}s"])
    held = holders(c.found())
    keepers, second, third = (
        [c.named(name) for name in names] for names in sorted({tuple(sorted(names)) for names in held})
    )
    assert sorted(held[0]) == [n.name for n in keepers]
    c.stop(*third[1 if CONTROL else 0 : 2])
    time.sleep(REPAIR_AFTER + 10)

    victim = second[0]
    its = [
        number
        for number, names in enumerate(holders(c.status(keepers[0])))
        if victim.name in names and third[0].name not in names
    ]
    c.stop(victim)
    say(victim.name, "dies. It holds", len(its), "partitions that the first deaths did not touch")
    remove = c.command("remove", victim.name, "--timeout", f"{PATIENCE}s", at=keepers[0])

    def left():
        return [
            number
            for number, names in enumerate(holders(c.status(keepers[0])))
            if number in its and victim.name in names
        ]

    within(PATIENCE, lambda: not left(), 1)
    status, unrepaired = c.status(keepers[0]), left()
    say("remove exits with", remove.wait(), "and says:", remove.stdout.read().strip().splitlines()[-1])
    say(
        len(unrepaired),
        "are not rebuilt. Of those,",
        sum(bool(groups(status)[n].serving) for n in unrepaired),
        "serve, and",
        sum(bool(groups(status)[n].moving_to) for n in unrepaired),
        "are being moved",
    )
    c.stop(second[1])
    time.sleep(3)
    stopped = [n for n in its if not groups(c.status(keepers[0]))[n].serving]
    say("after", second[1].name, "dies too,", len(stopped), "of them stop")
    return [
        (
            f"{len(unrepaired)} of {len(its)} partitions with a majority were not rebuilt in {PATIENCE} s, "
            f"and {len(stopped)} stopped with the next loss"
        )
    ] * bool(unrepaired)


play(scenario)
