"""400 attempts are orphaned, and a Go worker with its defaults starts on their checks. The provider takes 16 at
once. Then two of six nodes die, so half of the partitions have no majority. The provider's own partition, and the
directory, keep all three replicas.

Right: "other partitions go on". Their claims are all checked, since the provider and the worker are idle. --control
orphans only the attempts of the partitions that stay whole. The same nodes die."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from big import CONTROL, HERE, Big, Refused, holders, must, play, room, say, time, together, within

PATIENCE = 120


def scenario(built, folder):
    c = Big(built, folder, "abcabc")
    worker = c.tool("worker", HERE / "worker" / "main.go")
    held = holders(c.found())
    safe = [c.named(name) for name in held[0]]
    doomed = [n for n in c.nodes if n not in safe][:2]
    api = c.api(safe)

    def answers(name):
        try:
            return api.once("GetTask", task=name) is not None
        except Refused:
            return False

    # A short pause tells which names lead to partitions that stay whole. A provider's name leads where a task's would.
    c.pause(*doomed)
    time.sleep(1)
    names = [f"trip{i}" for i in range(400)]
    provider, *whole = [name for name, yes in zip(names, together(answers, names, 200), strict=False) if yes]
    c.resume(*doomed)
    must(c.at_rest(30), "the cluster is not whole")
    api.call("SetProvider", name=provider, max_checks=16)

    def orphan(task):
        attempt = api.begin(task, "book").attempt
        api.grant(attempt, room("first"), provider=provider)
        return attempt

    attempts = together(orphan, whole if CONTROL else names, 8)
    time.sleep(2)
    together(lambda attempt: api.call("Release", attempt=attempt), attempts, 8)
    checks = folder / "checks.out"
    c.spawn([worker, ",".join(n.addr for n in c.nodes), provider], stdout=checks.open("w"))
    time.sleep(1)
    c.stop(*doomed)

    def doubts():
        return sum(together(lambda task: len(api.call("GetTask", task=task).open), whole, 8))

    within(PATIENCE / 2, lambda: not doubts(), 2)
    made = len(checks.read_text().split())
    within(PATIENCE / 2, lambda: not doubts(), 2)
    left, later = doubts(), len(checks.read_text().split()) - made
    say(
        left,
        "of",
        len(whole),
        "claims of whole partitions are in doubt.",
        made,
        "checks were made, and then",
        later,
        "more.",
        c.status(safe[0]).providers or "",
    )
    if left:
        c.start(doomed[0])
        say("once a node is back, all are checked:", bool(within(100, lambda: not doubts(), 2)))
    return [
        (
            f"{left} of {len(whole)} claims in whole partitions are unchecked after {PATIENCE} s; {later} "
            f"checks were made in the last {PATIENCE // 2} s"
        )
    ] * bool(left)


play(scenario)
