"""The JSON API, for staged cases."""

import uuid

from . import agent
from .agent import LODGING, PAYMENT, b64, post, quietly  # noqa: F401


def must(method, **body):
    answer = quietly(method, **body)
    assert "err" not in answer, (method, answer)
    return answer


def connect(cluster, partitions=2):
    cluster.found(partitions)
    agent.ADDRS[:] = cluster.addrs


def begin(task, step, **more):
    return quietly("Begin", task=task, step=step, attemptId=uuid.uuid4().hex, leaseMs=600_000, takeover=True, **more)


def asks(intent, purpose, amount=0, terms=(), **more):
    terms = dict(purpose="PURPOSE_" + purpose, currency="usd", **dict(terms))
    return (
        dict(
            claimId=uuid.uuid4().hex,
            intent=intent,
            provider="inn",
            amount=amount,
            request=b64([purpose, amount]),
            terms=terms,
        )
        | more
    )


def make(me, *what, pending=False, **more):
    answer = must("Claim", attempt=me, **asks(*what, **more))
    assert answer.get("granted"), answer
    must("Commit", attempt=me, token=(token := answer["claim"]["token"]), receipt=b64(dict(id=token)), pending=pending)
    return token


def step(task, name, *what, **more):
    token = make(me := begin(task, name)["attempt"], *what, **more)
    must("Finish", attempt=me)
    return token


def serve(seconds=2):
    """Answers each cancellation CANCELLED, until none has come for so long. Returns their claims."""
    claims = []
    while chores := must("PollChores", provider="inn", waitMs=int(seconds * 1000), heedsSearchOnly=True).get("chores"):
        for chore in chores:
            claim, cancels = chore["claim"], chore["kind"] == "CHORE_KIND_CANCEL"
            finding = (
                dict(outcome="OUTCOME_CANCELLED", coversAmendments=True) if cancels else dict(outcome="OUTCOME_UNKNOWN")
            )
            must("Settle", findings=[dict(task=claim["task"], token=claim["token"], choreId=chore["id"], **finding)])
            claims += [claim] * cancels
    return claims


def listed(task):
    return [
        (c["intent"]["kind"], c["state"][12:], *(end[10:] for end in c.get("looseEnds", ())))
        for c in must("GetTask", task=task).get("open", ())
    ]


def money(task):
    """Paid and held, of payments."""
    entries = [e for e in must("ListEntries", task=task).get("entries", ()) if e["kind"] == "payment"]
    return tuple(sum(int(e.get(k, 0)) for e in entries) for k in ("paid", "held"))
