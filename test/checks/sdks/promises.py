"""The five promises, as they bear on every task. A complaint that begins with P2 is about the second."""

import bisect
import itertools
import json
import math

from record import BOUNDS, grouped

EXPECTED_ERRORS = {
    *("", "pending", "agenterror", "fenced", "busy", "unresolved", "parked", "unavailable", "overloaded", "deadline"),
    *("notperformed", "differs", "conflict", "drift", "overbudget", "kept", "stale", "unmet", "needsunmet"),
    *("unfounded", "undone", "taskclosed"),
}


def tokens(task):
    if len(task.grants) != len(task.events["grant"]):
        task.complain("P2 one token granted twice")
    if len({g["fence"] for g in task.grants.values()}) != len(task.grants):
        task.complain("P2 one fence for two tokens")
    for e in task.events["p_resend"]:
        task.complain("P2 a call was sent twice", e["token"])
    for e in task.events["p_cancel_unknown"]:
        task.complain("cancel of an effect that never happened", e["token"])
    for e in task.events["p_replay"]:
        task.counts["calls repeated by a check"] += 1
        first = task.made.get(e["token"], e)
        if "req" in e and (e["req"], e["amount"]) != (first["req"], first["amount"]):
            task.complain("a check repeated another call than the first", e["token"])


def last_word(task):
    """The ledger's effects, after the last power cut, against the providers' books."""
    if task.erased:
        return
    if [int(e[2]) for e in task.last["effects"]] != list(range(1, len(task.effects) + 1)):
        task.complain("P4 seq is not 1..n")
    for token, state, *_, receipt in task.last["effects"]:
        if state == "committed" and token not in task.made:
            task.complain("committed but never happened", token)
        elif state == "committed" and json.loads(receipt or "{}").get("ref") != task.made[token]["ref"]:
            task.complain("wrong receipt stored", token)
    for token, state in dict(task.effects).items():
        if state == "committed" and token in task.gone:
            task.complain("committed in the ledger, gone at the provider", token)
    for token in task.stands:
        if dict(task.effects).get(token) not in ("committed", "amended"):
            task.complain("stands at the provider, unknown to the ledger", token, task.made[token]["p"])


def not_performed(task):
    for o in task.ops:
        if o["op"] == "perform" and o["err"] == "notperformed":
            for token, g in task.grants.items():
                if g["aid"] == o["aid"] and o["t"] < g["t"] < o["t1"]:
                    task.counts["calls told as not performed"] += 1
                    if token in task.stands and not task.late(task.made[token]):
                        task.complain("NotPerformed, but it stands", token)


def durable(task):
    for step, decided in grouped(task.answered("decide"), "step").items():
        if len({o["v"] for o in decided}) > 1:
            task.complain("P1 a decision changed", step)
    if task.erased:
        return
    history = task.last["hist"]
    task.counts["claims that fell in doubt"] += len({h[4] for h in history if h[5] == "IN_DOUBT"})
    task.counts["strays"] += len({h[4] for h in history if h[5] == "STRAY"})
    for token in task.grants.keys() - {h[4] for h in history if h[0] == "GRANTED"}:
        task.complain("P1 acknowledged grant lost", token)
    began = [h[2:4] for h in history if h[0] == "BEGAN"]
    for b in task.begun.values():
        raced = b["t"] > task.last["hist_from"]
        known = task.events["again"][0]["began"] if raced else began
        if b["t"] < task.last["t"] and [b["step"], str(b["epoch"])] not in known:
            task.complain("P1 acknowledged begin lost", b["aid"])


def linearizable(task):
    reads = task.answered("read")
    whole = max((o["v"] for o in reads), key=len, default=[]) if task.erased else task.effects
    known = [(o["t1"], len(o["v"])) for o in reads]  # By that time, the list was that long.
    for o in task.answered("perform", "keep"):
        token, seq = o["v"]["token"], o["v"]["seq"]
        if o["v"]["state"] != "committed":
            continue
        task.counts["acknowledged commits and adoptions"] += 1
        known.append((o["t1"], seq))
        if (not task.erased or seq <= len(whole)) and whole[seq - 1 : seq] != [[token, "committed"]]:
            task.complain("P1 acknowledged commit lost or moved", token)
        if token not in task.made or (o["v"]["receipt"] or {}).get("ref") != task.made[token]["ref"]:
            task.complain("wrong receipt returned", o["id"])
    for o in task.answered("cancel"):
        if o["v"]["state"] == "compensated" and task.until(o) > o["t1"]:
            task.complain("cancel returned while the effect stood", o["token"])
        if [o["token"], "compensated"] in whole:
            known.append((o["t1"], whole.index([o["token"], "compensated"]) + 1))
    known.sort()
    least = list(itertools.accumulate((length for _, length in known), max, initial=0))
    for o in reads:
        task.counts["reads"] += 1
        if o["v"] != whole[: len(o["v"])]:
            task.complain("P4 read is no prefix of the last", o["id"])
        if len(o["v"]) < least[bisect.bisect_left(known, (o["t"], 0))]:
            task.complain("P4 stale read", o["id"])
        for token, state in o["v"]:
            books = task.gone if state == "compensated" else task.made
            if token not in books or books[token]["t"] > o["t1"]:
                task.complain("P4 read from the future", o["id"], token)


def epochs(task):
    for step, attempts in grouped(task.begun.values(), "step").items():
        if len({b["epoch"] for b in attempts}) != len(attempts):
            task.complain("P1/P3 one epoch given twice", step)
        for a, b in itertools.permutations(attempts, 2):
            first, second = task.starts[a["aid"]], task.starts[b["aid"]]
            if a["t"] < second["t"] and (b["epoch"] < a["epoch"] or 0 < second["rank"] < first["rank"]):
                task.complain("P3 epoch or rank went back", b["aid"])


def zombies(task):
    by_its_own_epoch = {e[0] for e in task.last["effects"] if e[1] == "committed" and e[4] == e[5]}
    for token, g in task.grants.items():
        if token in task.called and task.called[token]["t"] > task.fenced_at(g):
            task.counts["zombie commits tried"] += 1
            # Another step may have adopted it, under the same number.
            adopters = {h[2] for h in task.last["hist"] if h[1] == "ADOPT" and h[4:6] == [token, "COMMITTED"]}
            if token in by_its_own_epoch and not adopters - {g["step"]}:
                task.complain("P3 superseded epoch committed", token)
    for o in task.answered("perform", "keep", "cancel", "decide", "batch"):
        if o["t"] > task.fenced_at(task.begun[o["aid"]]):
            task.complain("P3 superseded epoch's write succeeded", o["id"], o["op"])
    for aid, e in task.finishing.items():
        if e["t"] > task.fenced_at(task.begun[aid]):
            task.counts["zombie finishes tried"] += 1
            if any(result["v"]["by"] == aid for result in task.results.get(e["step"], ())):
                task.complain("P3 superseded epoch finished", aid)


def results(task):
    for step in task.last["open"]:
        task.complain("step never ended", step)
    for step, (first, *others) in task.results.items():
        task.counts["steps done"] += 1
        if any(e["v"] != first["v"] for e in others):
            task.complain("P1/P3 a step has two results", step)
        refusal, done, stored = task.last["begin"].get(step, ["UNDONE", None, None])
        if refusal != "UNDONE" and not task.closure and (not done or json.loads(stored) != first["v"]):
            task.complain("P1 finished step is not finished", step, refusal)
        for b in task.begun.values():
            if b["step"] == step and task.starts[b["aid"]]["t"] > first["t"]:
                task.complain("P3 finished step ran again", b["aid"])
        for token, made in task.made.items():
            maker = made["req"].get("step") or task.grants.get(token, {}).get("step")
            if maker != step or task.late(made) or task.until(made) < first["t"]:
                continue
            if made["t"] > first["t"]:
                task.complain("P3 effect landed after its step was done", token)
            elif not task.erased and [token, "committed"] not in task.effects:
                task.complain("P3 done with an effect neither adopted nor cancelled", token)
            elif any(o["t"] > first["t"] and [token, "committed"] not in o["v"] for o in task.answered("read")):
                task.complain("P3 done before adoption", token)


def outcome_known_at(task, grant):
    token, bound = grant["token"], BOUNDS.get(grant["p"], math.inf)
    words = [e for k in ("called", "p_decl", "p_refused", "p_replay") for e in task.events[k] if e["token"] == token]
    words += [c for c in task.checks[token] if c["ans"] != "absent" or c["t"] - grant["t"] > bound - 0.5]
    words += [e for e in task.made.values() if e["token"] == token and e["check"]]
    return min((e["t"] for e in words), default=math.inf)


def no_guesses(task):
    """Before a retry is granted or done, a provider must have given a definite answer on each earlier claim."""
    for step, grants in grouped(task.grants.values(), "step").items():
        for g in grants:
            # A step of one call does not learn its epoch, but makes one claim for each.
            later = [h for h in grants if (h["epoch"] > g["epoch"] if g["epoch"] else h["fence"] > g["fence"])]
            if went_on := [e["t"] for e in later + task.results.get(step, [])]:
                task.counts["retries that needed a provider's answer"] += g["token"] not in task.called
                if outcome_known_at(task, g) > min(went_on):
                    task.complain("P5 guessed", g["token"], g["p"])


def needs_a_majority(task):
    for lost, back in zip(task.run["no_majority"], task.run["majority"], strict=True):
        for o in task.ops:
            if lost["t"] < o["t"] < back["t"]:
                task.counts["requests begun with no majority"] += 1
                if not o["err"] and o["t1"] < back["t"] and o["op"] != "inherited":
                    task.complain("P5 answered without a majority", o["id"], o["op"])


def history(task):
    """The gate and fencing, replayed over the ledger's own history."""
    states, makers, live = {}, {}, {}
    unresolved = {"IN_DOUBT", "FOUND", "STRAY"}
    for kind, cause, step, epoch, token, state, _ in task.last["hist"]:
        own = {states[t] for t in states if makers[t] == step}
        if kind == "BEGAN":
            if step in live:
                task.complain("history: two live attempts", step)
            live[step] = epoch
        elif kind == "ENDED":
            live.pop(step, None)
            if cause == "FINISHED" and own & {"CLAIMED", *unresolved}:
                task.complain("history: finished with an open claim", step)
        elif kind == "GRANTED":
            whole = task.settings["gate"] == "task"
            if {"CANCELLING", *unresolved} & set(states.values()) if whole else own & unresolved:
                task.complain("history: granted through a shut gate", token)
            states[token], makers[token] = state, step
        elif kind == "MOVED":
            if state == "COMMITTED" and cause in ("COMMIT", "ADOPT") and live.get(step) != epoch:
                task.complain("history: commit by a dead epoch", token)
            states[token] = state


def sdk_errors(task):
    """An SDK answers in time, and fails only with an error of its manual."""
    dead = {e["w"] for e in task.run["exit"] + task.run["kill"]}
    for e in task.ops + task.events["end"]:
        if e["w"] == "hub" or (e.get("err") == "cancellederror" and e["k"] == "inv"):  # A fence cancels async work.
            continue
        if e.get("err", "") not in EXPECTED_ERRORS:
            task.complain("an SDK failed with an unlisted error", e["w"], e["err"], e.get("msg"), e.get("tb"))
        if e.get("t1") == math.inf and e["w"] not in dead and task.last["t"] - e["t"] > 90:
            task.complain("an SDK's call never returned", e["id"], e["op"])


CHECKS = tokens, not_performed, durable, epochs, needs_a_majority, history, sdk_errors
# These take each effect to have its provider's word, which an assumed one lacks.
CHECKS_OF_BOOKINGS = last_word, linearizable, zombies, results, no_guesses
