"""A dead attempt with very many open claims is never fenced, and each try costs its partition a leader.

1. One attempt, with a lease of 5 s, is granted 500,000 claims in groups of 100, as for a bulk mailing. No stated
limit is passed. 2. Its worker dies: the renewals stop. 3. Nothing else is sent for 50 s but DescribeTask, and the
Begins of unrelated tasks. 4. A retry then tries to take the step over, for 20 s.

Right: the attempt is fenced when its lease ends, or at most 30 s later, and a takeover fences it in any case. It is
right too if the ledger refuses so many claims, and fences what it did grant. The control grants 50,000 claims."""

import json
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import rig

TASK = "mailing"


def fill(api, attempt, claims):
    ends, refused = time.monotonic() + 100, threading.Event()

    def send(first):
        group = [
            dict(attempt=attempt, claim_id=str(i), provider="inn", intent=dict(kind="mail", subject=str(i)))
            for i in range(first, first + 100)
        ]
        body = json.dumps(dict(claims=group)).encode()
        while not refused.is_set() and not (text := api.raw("ClaimAll", body)).startswith(b'{"claims"'):
            if rig.why(json.loads(text)) not in rig.TRANSIENT or time.monotonic() > ends:
                print("no more claims:", text[:200])
                refused.set()
            time.sleep(0.1)

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(send, range(0, claims, 100)))


def terms(nodes):
    return sum(term for _, term in rig.lab.eventually(nodes.reigns, "a status", 30).values())


def scenario(control):
    with rig.cluster(flags=["--memory", "3GiB"]) as (nodes, api):
        nodes.await_calm(2)
        attempt, dead = api.begin(TASK, "send", lease_ms=5000), threading.Event()

        def renew():
            while not dead.wait(0.3):
                api.once("Renew", attempts=[attempt], timeout=2)

        threading.Thread(target=renew, daemon=True).start()
        fill(api, attempt, 50_000 if control else 500_000)
        task = api.must("Review/DescribeTask", task=TASK)
        if not task.get("liveAttempts"):
            raise rig.RigBroke(f"the attempt ended while it was renewed: {task}")
        before, longest = terms(nodes), 0
        dead.set()
        died = time.monotonic()
        while time.monotonic() < died + 50:
            if not rig.why(now := api.once("Review/DescribeTask", task=TASK)) and not now.get("liveAttempts"):
                return (
                    False,
                    (
                        f"the attempt, with {task['claims']} open claims, was fenced "
                        f"{time.monotonic() - died:.0f} s after its last renewal"
                    ),
                )
            began = time.monotonic()
            api.ask("Begin", task=rig.new_id(), step="s", attempt_id="a")
            longest = max(longest, time.monotonic() - began)
            time.sleep(0.1)
        elections = terms(nodes) - before
        takeover = api.ask("Begin", task=TASK, step="send", attempt_id="retry", takeover=True, patience=20)
        nodes.expect_alive()
        return True, (
            f"50 s after the last renewal of a lease of 5 s, the attempt with {task['claims']} open "
            "claims is still live; "
            f"there were {elections} elections, and another task's Begin waited {longest:.1f} s; "
            f"a takeover, repeated for 20 s, then got {rig.why(takeover) or 'the step'}"
        )


rig.main(__doc__, scenario)
