"""What the finds' scripts share: a cluster of three nodes, and the JSON API as it is on the wire."""

import json
import signal
import sys
import time
import urllib.error
import urllib.request
import uuid
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "checks" / "blackbox"))
import lab

CONTROL = "--control" in sys.argv


class Api:
    def __init__(self, addr):
        self.addr = addr

    def ask(self, method, **fields):
        """The definite answer. A refusal has `code` and `message`."""
        url = f"http://{self.addr}/intentledger.v1.{method if '/' in method else 'Ledger/' + method}"
        request = urllib.request.Request(url, json.dumps(fields).encode(), {"Content-Type": "application/json"})
        for _ in range(100):
            try:
                return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30))
            except urllib.error.HTTPError as error:
                answer = json.load(error)
                if answer["code"] not in ("unavailable", "resource_exhausted"):
                    return answer
            time.sleep(0.2)
        raise OSError(f"{method}: {answer}")

    def must(self, method, **fields):
        answer = self.ask(method, **fields)
        assert "code" not in answer, f"{method}: {answer}"
        return answer

    def begin(self, task, step):
        return self.must("Begin", task=task, step=step, attempt_id=uuid.uuid4().hex, lease_ms=600_000)["attempt"]

    def claim(self, attempt, intent, amount, purpose="BOOK", terms=(), **fields):
        return self.ask(
            "Claim",
            attempt=attempt,
            claim_id=uuid.uuid4().hex,
            intent=intent,
            provider="inn",
            amount=amount,
            terms=dict(terms, purpose="PURPOSE_" + purpose, currency="usd"),
            **fields,
        )

    def make(self, attempt, *args, **fields):
        grant = self.claim(attempt, *args, **fields)
        assert grant.get("granted"), grant
        self.must("Commit", attempt=attempt, token=grant["claim"]["token"], receipt="b2s=")
        return grant["claim"]["token"]

    def cancel_one(self, **fields):
        """Plays the worker of one cancellation."""
        (chore,) = self.must("PollChores", provider="inn", wait_ms=20_000, heeds_search_only=True)["chores"]
        assert chore["kind"] == "CHORE_KIND_CANCEL", chore
        self.must(
            "Settle",
            findings=[
                dict(
                    task=chore["claim"]["task"],
                    token=chore["claim"]["token"],
                    chore_id=chore["id"],
                    outcome="OUTCOME_CANCELLED",
                    **fields,
                )
            ],
        )

    def used(self, name):
        time.sleep(1.5)
        return int(self.must("Review/GetAccount", name=name)["account"].get("used", 0))


def main(scenario):
    """`scenario(api)` returns whether the bug shows, and what it saw."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with lab.product() as binary, lab.Lab(binary) as cluster:
            cluster.found(4)
            shows, words = scenario(Api(cluster.addrs[0]))
    except Exception as error:
        print(f"the rig broke: {error!r}")
        sys.exit(2)
    print("BUG:" if shows else "right:", words)
    sys.exit(int(bool(shows)))
