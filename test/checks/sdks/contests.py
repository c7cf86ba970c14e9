"""What must hold of a task whose steps contend for its slots and its budget."""

import math

from rules import OTHER_SPAN, Trip, overlap


def one_effect_in_a_slot(task):
    """Judged on the providers' books alone."""
    made = sorted(task.made.values(), key=lambda e: e["t"])
    for i, new in enumerate(made):
        beside = [old for old in made[:i] if task.until(old) > new["t"]]
        for old in beside:
            if not overlap(new["req"], old["req"]) and new["req"]["step"] != old["req"]["step"]:
                continue
            if any(task.late(e) and e["token"] in task.gone for e in (old, new)):
                task.counts["allowed: a call past its bound stood beside another until it was cancelled"] += 1
            else:
                task.complain("P2 double booking", old["token"], new["token"])
        spent = sum(e["req"]["amount"] for e in [*beside, new] if not task.late(e))
        if not task.late(new) and spent > task.settings["limit"]:
            task.complain("overspend", new["token"])


def one_committed_in_a_slot(task):
    live = {}
    for token, state in task.effects:
        if state != "committed" or token not in task.made:
            live.pop(token, None)
            continue
        if any(overlap(task.made[token]["req"], other) for other in live.values()):
            task.complain("P2 two committed in a slot", token)
        live[token] = task.made[token]["req"]


def budget(task):
    spent = sum(task.made[t]["req"]["amount"] for t in task.stands) + sum(e["fee"] for e in task.gone.values())
    for told in (task.last["get"] or {}).get("budgets", []):
        if int(told.get("spent", 0)) != spent or int(told.get("reserved", 0)):
            task.complain("budget differs from the books", told, spent)


def listings(task):
    trip = Trip(task.events, task.run)
    for token, claim in task.listed.items():
        if wrong := trip.loose(token):
            task.complain(wrong, token, claim["state"], claim.get("looseEnds"))
        elif trip.misleads(token):
            task.complain("STEP_DIED blames a step that finished", token)
        else:
            task.counts["allowed: listed as " + " and ".join(claim["looseEnds"]).replace("LOOSE_END_", "")] += 1
    for token in trip.refused() - task.listed.keys():
        task.complain("refused cancel is not listed", token)


def lost_an_effect(task, step, by=math.inf):
    """Whether an effect that the step made or was handed has been cancelled, and not at its own wish."""
    if not any(e["step"] == step for e in task.finishing.values()):
        return False
    handed = {o["v"]["token"] for o in task.answered("perform", "keep") if o["step"] == step}
    asked = {h[4] for h in task.last["hist"] if h[1:3] == ["CANCEL", step]}
    asked |= {o["token"] for o in task.answered("cancel") if o["step"] == step}
    return any(task.gone[token]["t"] < by for token in (handed - asked) & task.gone.keys())


def undone(task):
    trip, told = Trip(task.events, task.run), [e for e in task.events["end"] if e.get("err") == "undone"]
    for e in told:
        task.counts["attempts told UNDONE"] += 1
        if not lost_an_effect(task, e["step"], e["t"]) and (row := trip.undone(e)) in (None, OTHER_SPAN):
            task.complain(row or "told UNDONE, but the step lost nothing", e["step"], e["aid"])
    for step in sorted({e["step"] for e in told}):
        for kind, token in trip.harm(step):
            task.complain(kind, step, token)
    for step, (result, *_) in task.results.items():
        refusal, done, _ = task.last["begin"].get(step, ["", False, ""])
        if refusal == "UNDONE" and not lost_an_effect(task, step):
            task.complain("UNDONE, but the step lost nothing", step)
        if done and result["t"] < task.until(dict(token=result["v"]["have"])) < math.inf:
            task.complain("told done, but the step's effect has since been cancelled", step)


def closing(task):
    closes = [o for o in task.ops if o["op"] == "close"]
    if task.closed_at == math.inf:
        if task.erased or (task.closure and not closes):
            task.complain("closed unasked")
        return
    task.counts["closed tasks"] += 1
    if not task.closure:
        task.complain("P1 acknowledged close lost")
        return
    for aid, end in task.ends.items():
        if task.starts.get(aid, {}).get("t", 0) > task.closed_at and (aid in task.begun or "err" not in end):
            task.complain("begin after the close", aid)
    if any(refusal != "CLOSED" for refusal, *_ in task.last["begin"].values()):
        task.complain("begin after the close")
    for o in task.answered("settask"):
        if o["t"] > task.closed_at:
            task.complain("SetTask after the close", o["id"])
    for token in task.stands - {e["token"] for e in task.events["p_kept"]} if closes[0]["cancel"] else ():
        task.complain("closed with cancel, but it stands", token)
    waiting = {int(task.closure.get(field, 0)) for field in ("waiting", "forPerson")}
    if task.closure.get("settled"):
        if task.listed:
            task.complain("settled with a loose end", task.closure)
    elif not task.listed or task.closure.get("effectsLeft") or waiting != {len(task.listed)}:
        task.complain("closed task never settled", task.closure)


def erasure(task):
    if not task.erased:
        return
    task.counts["tombstones"] += 1
    if not any(o["op"] == "close" and o["retention"] for o in task.ops):
        task.complain("tombstone without retention")
    for token in task.stands:
        seen = token in task.called or any(c["ans"] == "exists" for c in task.checks[token])
        if task.late(task.made[token]) and not seen:
            task.complain("tombstone with a stray standing", token)


CHECKS = one_effect_in_a_slot, one_committed_in_a_slot, budget, listings, undone, closing, erasure
