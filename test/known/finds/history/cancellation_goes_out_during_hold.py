"""On six nodes, steps begin to cancel 24 rooms, each at a provider of its own, while no worker polls. One node is
restarted with `--restored`, which holds its partitions. Two seconds after a task's Begin has been answered HELD,
workers poll. "While it lasts, no attempt begins and no cancellation goes out."

Right: no worker is handed a cancellation of a held task. With --control the cancellations arise only during the
hold, as strays."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from story import CONTROL, check, eventually, harness, main, new_id, room, why

PROVIDERS = [f"inn-{i}" for i in range(24)]


def story(cluster, api, prefix):
    tasks = [f"{prefix}-{i}" for i in range(24)]
    for provider in PROVIDERS:
        api.set_provider(name=provider, capacity=1000)
    cluster.await_calm()
    tokens = {}
    for i, task in enumerate(tasks):
        attempt = api.begin(task, "hotel").attempt
        token = tokens[task] = api.grant(attempt, room("ann"), provider=PROVIDERS[i])
        if CONTROL:
            api.call("Fail", attempt=attempt, token=token, declined=True)
        else:
            api.call("Commit", attempt=attempt, token=token)
            check(
                why(api.answer("Resolve", attempt=attempt, token=token, resolution="CANCEL")) == "UNRESOLVED",
                "no cancellation began",
            )
    time.sleep(3)
    node = cluster.nodes[0]
    cluster.stop(node)
    node.args.append("--restored")
    cluster.start(node)

    def is_held(task):
        try:
            api.once("Begin", task=task, step="probe", attempt_id=new_id(), takeover=True, timeout=1)
        except harness.Refused as refusal:
            return refusal.message.startswith("HELD")

    eventually(lambda: any(map(is_held, tasks)), "the hold")
    time.sleep(0.5)
    held, handed = set(filter(is_held, tasks)), set()
    for task in held if CONTROL else ():
        check(api.settle(task, tokens[task], "EXISTS").state == "STRAY", "no stray")
    time.sleep(2)
    for provider in PROVIDERS * 2:
        chores = api.call("PollChores", provider=provider, wait_ms=20, heeds_search_only=True).chores
        handed.update(c.claim.task for c in chores if c.kind == "CHORE_KIND_CANCEL")
    check(held and all(eventually(lambda: is_held(task), "the hold to last") for task in held), "no task is held")
    return (
        not held & handed,
        f"{len(held)} tasks are held, and workers were handed the cancellations of {len(held & handed)} of them",
    )


main(story, "abcabc", 12)
