"""`task standing` fails with "the task changed" on a wide task that nobody touches, if it has claims in doubt.

One task has 4,000 effects, and 4,000 claims in doubt whose attempts have ended. No worker runs, and nothing more is
sent. `task standing` is run 20 times in about 15 s. docs/cli.md: it "exits with 1 if the task changes between two
pages".

Right: it exits with 0 and prints the totals, as the task's history has no new event. Wrong: it exits with 1 and
prints no totals, since the leader's notes of how long each doubt has lasted count as changes. With --control those
4,000 calls were declined, so none is in doubt."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from guards import Stream
from rig import CONTROL, Cluster, main, need, time


def scenario(binary):
    with Cluster(binary) as c:
        c.found()
        c.must("provider", "set", "hotels")
        c.call("SetTask", task="conference", gate="GATE_STEP")
        stream = Stream(c, c.nodes[0], c.key)

        def ask(method, requests):
            results = stream.ask([{method: request} for request in requests])
            need(all(method in result for result in results), f"{method} failed")
            return [result[method] for result in results]

        for batch in range(16):
            attempts = [
                r["attempt"]
                for r in ask(
                    "begin",
                    [
                        dict(task="conference", step=f"guest-{batch}-{i}", attemptId="1", leaseMs=60_000)
                        for i in range(500)
                    ],
                )
            ]
            grants = ask(
                "claim",
                [
                    dict(
                        attempt=a,
                        claimId="1",
                        intent=dict(kind="lodging", subject=a["step"]),
                        provider="hotels",
                        amount=100,
                    )
                    for a in attempts
                ],
            )
            calls = [dict(attempt=a, token=grant["claim"]["token"]) for a, grant in zip(attempts, grants, strict=False)]
            ask("commit", calls[:250])
            ask("fail", [dict(call, declined=CONTROL) for call in calls[250:]])
            ask("release", [dict(attempt=a) for a in attempts])

        def last_event():
            return c.call("Review/GetHistory", task="conference", newestFirst=True, limit=1).get("events")

        before, failed = last_event(), []
        need(before, "no history")
        for _ in range(20):
            time.sleep(0.5)
            if (done := c.cli("task", "standing", "conference")).code:
                failed.append(done.err)
        history = c.must("task", "history", "conference", "--newest-first", "--limit", 1, "--json")
        need(f'"{before[0]["id"]}"' in history, "the task did change")
        return failed and f"{len(failed)} of 20 runs failed, with no new event in the history: {failed[-1]}"


main(scenario)
