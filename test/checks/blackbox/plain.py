"""What the scripts share: a cluster of three nodes, and the JSON API as it is on the wire."""

import base64
import json
import signal
import sys
import time
import urllib.error
import urllib.request
import uuid

import lab

CONTROL = "--control" in sys.argv
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def encoded(text):
    return base64.b64encode(text.encode()).decode()


def intent(kind, subject="", nights=None):
    return {"kind": kind, "subject": subject, **({"span": {"from": nights[0], "to": nights[1]}} if nights else {})}


def state(claim):
    return claim["state"].removeprefix("CLAIM_STATE_")


def gist(answer):
    """A refusal's reason or an error's code. Otherwise granted, done or ok."""
    if "code" in answer:
        return answer["message"].split(":")[0] if answer["code"] == "failed_precondition" else answer["code"]
    return "granted" if answer.get("granted") else "done" if answer.get("done") else "ok"


class Api:
    def __init__(self, cluster):
        self.cluster = cluster

    def ask(self, method, **fields):
        """The definite answer. A refusal has `code` and `message`."""
        url = f"http://{self.cluster.addrs[0]}/intentledger.v1.{method if '/' in method else 'Ledger/' + method}"
        request = urllib.request.Request(url, json.dumps(fields).encode(), {"Content-Type": "application/json"})
        for _ in range(100):
            try:
                return json.load(OPENER.open(request, timeout=30))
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

    def try_begin(self, task, step, **fields):
        return self.ask("Begin", task=task, step=step, attempt_id=uuid.uuid4().hex, lease_ms=600_000, **fields)

    def begin(self, task, step, **fields):
        answer = self.try_begin(task, step, takeover=True, **fields)
        assert "attempt" in answer, answer
        return answer["attempt"]

    def claim(self, attempt, slot, amount, purpose="BOOK", terms=(), **fields):
        fields = {"claim_id": uuid.uuid4().hex, "provider": "inn", **fields}
        terms = {"purpose": "PURPOSE_" + purpose, "currency": "usd", **dict(terms)}
        return self.ask("Claim", attempt=attempt, intent=slot, amount=amount, terms=terms, **fields)

    def grant(self, *args, **fields):
        answer = self.claim(*args, **fields)
        assert answer.get("granted"), answer
        return answer["claim"]["token"]

    def make(self, attempt, *args, **fields):
        token = self.grant(attempt, *args, **fields)
        self.must("Commit", attempt=attempt, token=token, receipt=encoded(token))
        return token

    def turn(self, attempt, *calls):
        """Opens a turn, and makes its calls in order. Each is an intent, an amount, a purpose and other fields.

        It returns whether the turn was made only in part, and the answers."""
        claims, told = [], []
        for n, (slot, amount, purpose, fields) in enumerate(calls):
            terms = {"purpose": "PURPOSE_" + purpose, "currency": "usd", "key": f"call-{n}" if purpose == "ADD" else ""}
            claims.append({"intent": slot, "provider": "inn", "amount": amount, "terms": terms, **fields})
        asked = [{"id": str(n), "claim": claim} for n, claim in enumerate(claims)]
        opened = self.must("OpenTurn", attempt=attempt, request_id=uuid.uuid4().hex, calls=asked)
        if not opened.get("passes"):
            return False, f"the turn was {[verdict['message'].split(':')[0] for verdict in opened['verdicts']]}"
        for n, claim in enumerate(claims):
            answer = self.ask(
                "Claim",
                attempt=attempt,
                claim_id=uuid.uuid4().hex,
                turn={"turn": opened["turn"], "call": str(n)},
                **claim,
            )
            told.append(gist(answer))
            if answer.get("granted"):
                self.must("Commit", attempt=attempt, token=answer["claim"]["token"])
        return set(told) != {"granted"}, f"the turn passed, and its calls were {told}"

    def resolve(self, attempt, token, how, **fields):
        return self.ask("Resolve", attempt=attempt, token=token, resolution="RESOLUTION_" + how, **fields)

    def chore(self, seconds=15):
        """The next chore, or None."""
        answer = self.must("PollChores", provider="inn", wait_ms=seconds * 1000, heeds_search_only=True)
        return answer.get("chores", [None])[0]

    def settle(self, chore, outcome, **fields):
        claim = chore["claim"]
        finding = {"task": claim["task"], "token": claim["token"], "chore_id": chore["id"], **fields}
        return self.must("Settle", findings=[{"outcome": "OUTCOME_" + outcome, **finding}])["claims"][0]

    def find(self, token):
        return self.must("Review/FindClaim", token=token)["claim"]

    def standing(self, task):
        return [effect["claim"] for effect in self.must("GetStanding", task=task).get("effects", ())]

    def listed(self, task):
        return [(state(c), *c.get("looseEnds", ())) for c in self.must("GetTask", task=task).get("open", ())]

    def paid(self, task):
        return sum(int(entry.get("paid", 0)) for entry in self.must("ListEntries", task=task).get("entries", ()))

    def used(self, name):
        time.sleep(1.5)
        return int(self.must("Review/GetAccount", name=name)["account"].get("used", 0))


def main(scenario, found=True):
    """`scenario(api)` returns whether the bug shows, and what it saw."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with lab.product() as binary, lab.Lab(binary) as cluster:
            if found:
                cluster.found(4)
            shows, words = scenario(Api(cluster))
    except Exception as error:
        print(f"the rig broke: {error!r}")
        sys.exit(2)
    print("BUG:" if shows else "right:", words)
    sys.exit(int(bool(shows)))
