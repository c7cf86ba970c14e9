"""Two of six nodes die, so some partitions have no majority. The others, and the directory, have all three replicas.

Right: "other partitions go on". A claim in doubt in a whole partition is handed to a worker, and its step's retry
finishes. --control kills only one node."""

import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from big import CONTROL, Big, Refused, holders, must, new_id, play, room, say, time, together, why, within

PROVIDERS, PATIENCE = [f"hotel{i}" for i in range(8)], 40


def scenario(built, folder):
    c = Big(built, folder, "abcabc")
    held = holders(c.found())
    safe = [c.named(name) for name in held[0]]
    doomed = [n for n in c.nodes if n not in safe][:2]
    api, errors, stopping = c.api(safe), {}, threading.Event()
    for provider in PROVIDERS:
        api.call("SetProvider", name=provider)

    # Tasks whose partition has all its replicas on nodes that stay up. A short pause of the others shows them.
    c.pause(*doomed)
    time.sleep(1)

    def answers(task):
        try:
            return api.once("GetTask", task=task) is not None
        except Refused:
            return False

    names = [f"trip{i}" for i in range(100)]
    tasks = [task for task, whole in zip(names, together(answers, names), strict=False) if whole][: 3 * len(PROVIDERS)]
    c.resume(*doomed)
    must(len(tasks) == 3 * len(PROVIDERS) and c.at_rest(30), "too few tasks")

    def worker(provider):
        while not stopping.is_set():
            try:
                for chore in api.once("PollChores", provider=provider, wait_ms=1000).chores:
                    api.call(
                        "Settle",
                        findings=[
                            dict(task=chore.claim.task, token=chore.claim.token, chore_id=chore.id, outcome="BARRED")
                        ],
                    )
            except Refused as refusal:
                errors[provider] = str(refusal)
                time.sleep(0.2)

    for provider in PROVIDERS:
        threading.Thread(target=worker, args=[provider], daemon=True).start()
    c.stop(*doomed[: 1 if CONTROL else 2])
    time.sleep(2)
    status = c.status(safe[0])
    say(
        sum(not p.serving for p in status.partitions),
        "of",
        len(status.partitions),
        "partitions have no majority. The directory serves:",
        status.directory.serving,
    )

    def trip(number):
        """An attempt claims and dies. Its retry chooses another room."""
        task, provider = tasks[number], PROVIDERS[number % len(PROVIDERS)]
        api.grant(api.begin(task, "book").attempt, room("first"), provider=provider)
        retry = api.begin(task, "book", takeover=True).attempt
        claim = dict(attempt=retry, claim_id=new_id(), intent=room("second"), provider=provider)
        answer = api.answer("Claim", **claim, wait_ms=PATIENCE * 1000)
        must(answers(task), "the task's own partition stopped")
        return (provider, why(answer)) if why(answer) else None

    stuck = [result for result in together(trip, range(len(tasks))) if result]
    say("stuck:", sorted(set(stuck)), *{errors.get(provider) for provider, _ in stuck})
    if stuck:

        def doubts():
            return [
                claim for task in tasks for claim in api.call("GetTask", task=task).open if claim.state == "IN_DOUBT"
            ]

        say(len(doubts()), "claims are in doubt")
        c.start(doomed[0])
        say("once a node is back, all are checked:", bool(within(30, lambda: not doubts())))
    stopping.set()
    return [
        (
            f"{len(stuck)} of {len(tasks)} retries in whole partitions got no check in {PATIENCE} s, at "
            f"{len(set(stuck))} of {len(PROVIDERS)} providers"
        )
    ] * bool(stuck)


play(scenario)
