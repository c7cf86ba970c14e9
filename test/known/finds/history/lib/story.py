"""What the scripts of the folder above share: a cluster, a client, and the verdict."""

import signal
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "checks" / "blackbox"))
import harness
import lab
from fleet import brief, granted, room, why  # noqa: F401
from harness import check, eventually, new_id

CONTROL = "--control" in sys.argv


def chore(api, kind, token, provider="inn"):
    """Polls as a worker does, until it is handed that chore."""

    def poll():
        chores = api.call("PollChores", provider=provider, wait_ms=500, heeds_search_only=True).chores
        return next((c for c in chores if c.kind == "CHORE_KIND_" + kind and c.claim.token == token), None)

    return eventually(poll, f"a {kind} chore")


def answer(api, handed, outcome, **fields):
    finding = dict(task=handed.claim.task, token=handed.claim.token, chore_id=handed.id, outcome=outcome, **fields)
    return api.call("Settle", findings=[finding]).claims[0]


def cancel(api, attempt, token, provider="inn"):
    """Cancels an effect through the ledger, with a provider that agrees."""

    def ask():
        return api.answer("Resolve", attempt=attempt, token=token, resolution="CANCEL")

    check(why(ask()) == "UNRESOLVED", "the cancellation did not begin")
    answer(api, chore(api, "CANCEL", token, provider), "CANCELLED")
    check(ask().claim.state == "COMPENSATED", "the cancellation did not end")


def report(api, token, outcome, **fields):
    harness.ENUMS["outcome"] = "REPORT_"
    try:
        return api.call("Report", token=token, outcome=outcome, **fields).claim
    finally:
        harness.ENUMS["outcome"] = "OUTCOME_"


def standing(api, task):
    return [effect.claim for effect in api.call("GetStanding", task=task).effects]


def main(story, racks="abc", partitions=4):
    """story(cluster, api, task) returns (the outcome is right, what happened)."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with lab.product() as binary, lab.Lab(binary, racks) as cluster:
            right, text = story(cluster, cluster.found(partitions), "trip-" + new_id())
    except (harness.Broken, harness.Refused, OSError, AttributeError, subprocess.SubprocessError) as error:
        print("RIG BROKE:", repr(error))
        sys.exit(2)
    print("RIGHT:" if right else "BUG:", text)
    sys.exit(0 if right else 1)
