"""The law, for a trip that follows the manual: its books end as those of a crash-free run.

Only if its steps race may it be listed in place of that."""

import collections
import itertools
import math

SIGNS = dict(book=1, add=1, charge=1, capture=1, hold=0, refund=-1)
REFUNDS = {"chat-1": ("case-1", 7), "chat-2": ("case-1", 7), "chat-3": ("case-2", 13)}


def calls(task, **like):
    """The calls that acted, apart from those that broke their provider's bound and were then cancelled."""
    made = (e for token, e in task.made.items() if not (task.late(e) and token in task.gone))
    return [e for e in made if like.items() <= e["req"].items()]


def standing(task, **like):
    return [e for e in calls(task, **like) if e["token"] in task.stands]


def paid(task, kind):
    return sum(SIGNS[e["req"]["purpose"]] * e["amount"] for e in standing(task, kind=kind))


def once(task):
    single = calls(task, purpose="refund") + calls(task, kind="seat")
    if len(calls(task, kind="flight")) > 1 or len({e["req"]["what"] for e in single}) < len(single):
        task.complain("P2 a flight, a seat or a refund was made twice")
    if len(standing(task, kind="lodging", purpose="book")) > 1 or len(standing(task, purpose="add")) > 1:
        task.complain("P2 two rooms or added nights stand")
    for a, b in itertools.permutations(calls(task, purpose="charge") + calls(task, purpose="capture"), 2):
        if a["t"] <= b["t"] < task.until(a):
            task.complain("P2 two charges stood at once", a["token"], b["token"])


def right_money(task):
    due = paid(task, "flight") + paid(task, "lodging") - sum(e["amount"] for e in calls(task, purpose="refund"))
    if task.listed and task.settings["racing"]:
        task.counts["allowed: a sale whose steps raced is listed"] += 1
    elif task.listed:
        task.complain("a sale whose steps came in turn is listed", [c.get("looseEnds") for c in task.listed.values()])
    elif paid(task, "payment") != due or not paid(task, "lodging"):
        task.complain("wrong money, and not listed", paid(task, "payment"), due)
    else:
        task.counts["sales whose money is exact"] += 1


def ledger_adds_up(task):
    totals = collections.Counter()
    for entry in (task.last["entries"] or {}).get("entries", ()):
        totals[entry["kind"]] += int(entry.get("paid", 0))
    for kind in "flight", "lodging", "seat", "payment":
        if totals[kind] != paid(task, kind):
            task.complain("entries differ from the books", kind, totals[kind], paid(task, kind))
    if (used := int(task.last["account"]["account"].get("used", 0))) != paid(task, "payment"):
        task.complain("account differs from the books", used, paid(task, "payment"))


def true_answers(task):
    for step, (key, amount) in REFUNDS.items():
        made = [dict(ref=e["ref"], token=e["token"]) for e in calls(task, what=key) if e["amount"] == amount]
        if step in task.results and task.results[step][0]["v"] not in made:
            task.complain("told of a refund that was not made", step)
    if "seats" in task.results and set(task.results["seats"][0]["v"]["have"]) != {
        e["token"] for e in standing(task, kind="seat")
    }:
        task.complain("told of other seats than stand")
    for step, (result, *_) in task.results.items():
        lost = [t for t in result["v"].get("have", ()) if t in task.gone and task.gone[t]["t"] > result["t"]]
        if lost and task.last["begin"][step][1]:
            task.complain("told done, but the step's effect has since been cancelled", step)


def overtaken(task, step):
    """Whether the step was UNDONE, and only over effects of a kind that has changed since it started.

    A refund must have been made, on a charge that has gone."""
    since = min((e["t"] for e in task.events["start"] if e["step"] == step), default=math.inf)
    changes = [*task.made.values(), *task.gone.values()]
    kinds = {task.made[e["token"]]["req"]["kind"] for e in changes if e["t"] > since and e["token"] in task.made}
    causes = {token for token, e in task.made.items() if e["req"]["kind"] in kinds and step != "seats"}
    if step in REFUNDS:
        causes = {e["token"] for e in calls(task, kind="payment")} & task.gone.keys()
        causes = causes if calls(task, what=REFUNDS[step][0]) else set()
    refusals = [set(e["over"]) for e in task.events["end"] if e["step"] == step and e.get("over")]
    return bool(refusals) and all(over <= causes for over in refusals)


def every_step_ends(task):
    steps, racing = task.settings["steps"], task.settings["racing"]
    for step in steps - task.results.keys():
        errors = [e["err"] for e in task.events["end"] if e["step"] == step]
        if not racing or not overtaken(task, step):
            task.complain("a sale's step could not finish", step, errors[-3:])
    last_change = [step for step in steps if step.startswith("change")][-1]
    if not racing and not standing(task, kind="lodging", what=last_change):
        task.complain("the later request did not win", last_change)


CHECKS = once, right_money, ledger_adds_up, true_answers, every_step_ends
