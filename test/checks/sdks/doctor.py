"""Forges sound tasks' records. The checker must object to each forgery, in the words given.

A forgery passes over a task that lacks what it needs, by raising StopIteration or IndexError."""

import collections
import contextlib
import copy
import pickle

from rules import Trip

FORGERIES = []
EACH = 20


def forgery(complaint, sale=False, mail=False, rare=False):
    """A `rare` one needs a case that a run may lack."""
    return lambda forge: FORGERIES.append((forge, complaint, (sale, mail), rare))


def require(condition):
    if not condition:
        raise StopIteration


def first(events, **like):
    return next(e for e in events if like.items() <= e.items())


def last(events):
    return events["final"][0]


def standing(events, **like):
    gone = {e["token"] for e in events["p_cancel"]}
    return next(e for e in events["p_act"] if like.items() <= e["req"].items() and e["token"] not in gone)


def again(events, made, **changes):
    events["p_act"].append(made | dict(token="X", t=made["t"] + 1e-4, req=made["req"] | changes))


def long_reads(events):
    return [o for o in events["op"] if o["op"] == "read" and not o["err"] and len(o["v"]) > 1]


def result(events, **like):
    return first((e for e in events["end"] if "err" not in e and e["v"].get("have", True)), **like)


def begin(events, like, **changes):
    for kind in "begun", "start":
        events[kind].append(like | dict(aid="forged", rank=0) | changes)


@forgery("P2 double booking")
def booked_twice(events, run):
    again(events, first(events["p_act"], p="fence"))


@forgery("P2 double booking")
def retry_drifts(events, run):
    again(events, first(events["p_act"], p="fence"), span=[500, 503])


@forgery("P2 a call was sent twice")
def sent_twice(events, run):
    events["p_resend"].append(events["p_act"][0])


@forgery("NotPerformed, but it stands")
def made_but_denied(events, run):
    made = standing(events, kind="lodging")
    require(any(effect[0] == made["token"] for effect in last(events)["effects"]))
    grant = first(events["grant"], token=made["token"])
    around = (o for o in events["op"] if o["t"] < grant["t"] < o["t1"])
    first(around, op="perform", aid=grant["aid"])["err"] = "notperformed"


@forgery("P1 acknowledged commit")
def commit_lost(events, run):
    told = first((o["v"] for o in events["op"] if o["op"] == "perform" and not o["err"]), state="committed")
    last(events)["effects"].pop(told["seq"] - 1)


@forgery("P1 acknowledged grant")
def grant_lost(events, run):
    last(events)["hist"] = [h for h in last(events)["hist"] if h[4] != events["grant"][0]["token"]]


@forgery("P1 acknowledged begin")
def begin_lost(events, run):
    begin(events, events["begun"][0], epoch=9999)


@forgery("P1 a decision changed")
def decision_lost(events, run):
    events["op"].append(first(events["op"], op="decide", err="") | dict(v="forged"))


@forgery("P1 acknowledged close")
def close_lost(events, run):
    require(last(events)["desc"].pop("closure", None))


@forgery("P1/P3 a step has two")
def two_results(events, run):
    events["end"].append(result(events) | dict(v=dict(by="forged", have=None)))


@forgery("P4 stale")
def stale_read(events, run):
    reads = long_reads(events)
    require(reads[0]["t1"] < reads[-1]["t"])
    reads[-1]["v"] = []


@forgery("P4 read is no")
def reordered_read(events, run):
    long_reads(events)[0]["v"].reverse()


@forgery("P3 superseded epoch committed")
def zombie_commits(events, run):
    own = {h[4] for h in last(events)["hist"] if h[1] == "COMMIT" and h[5] == "COMMITTED"}
    grant = next(g for g in events["grant"] if g["token"] in own)
    begin(events, grant, epoch=grant["epoch"] + 50)


@forgery("P3 superseded epoch finished")
def zombie_finishes(events, run):
    begin(events, first(events["begun"], aid=result(events)["v"]["by"]), epoch=9999)


@forgery("P5 guessed")
def never_checked(events, run):
    answered = {e["token"] for kind in ("called", "p_decl", "p_refused") for e in events[kind]}
    result(events, step=first((g for g in events["grant"] if g["token"] not in answered), p="fence")["step"])
    events["p_check"].clear()


@forgery("P5 answered without")
def minority_answers(events, run):
    o = first(events["op"], op="perform", err="")
    run["no_majority"], run["majority"] = [dict(t=o["t"] - 1)], [dict(t=o["t1"] + 1)]


@forgery("stands at the provider")
def cancel_never_made(events, run):
    events["p_cancel"].pop()


@forgery("wrong receipt returned")
def another_receipt(events, run):
    first((o["v"] for o in events["op"] if o["op"] == "perform" and not o["err"]), state="committed")["receipt"] = {}


@forgery("closed with cancel")
def close_leaves_an_effect(events, run):
    first(events["op"], op="close", cancel=True)
    require(events["p_cancel"].pop()["token"] not in {e["token"] for e in events["p_kept"]})


@forgery("overspend")
def over_budget(events, run):
    first(events["p_act"], p="fence")
    events["task"][0]["limit"] = 10


@forgery("an SDK failed")
def raw_error(events, run):
    first(events["end"], err="agenterror")["err"] = "keyerror"


@forgery("told done, but")
def done_over_a_cancelled_room(events, run):
    done = result(events, step="hotel")
    require(
        first(events["p_cancel"], token=done["v"]["have"])["t"] > done["t"] and not last(events)["desc"].get("closure")
    )
    last(events)["begin"]["hotel"] = ["", True, "{}"]


# These take from a listing or a refusal the one thing that excuses it.


def listed(events, end):
    return first(last(events)["get"].get("open", ()), looseEnds=["LOOSE_END_" + end])


def told(events, run, row):
    finishers, trip = {e["step"] for e in events["finishing"]}, Trip(events, run)
    return next(e for e in events["end"] if trip.undone(e) == row and e["step"] not in finishers)


def unsettled(events):
    listed(events, "CANCEL_REFUSED")
    require(closure := last(events)["desc"].get("closure"))
    return closure


@forgery("left unresolved")
def still_cancelling(events, run):
    listed(events, "CANCEL_REFUSED")["state"] = "CLAIM_STATE_CANCELLING"


@forgery("left unresolved")
def unlabelled(events, run):
    del listed(events, "STEP_DIED")["looseEnds"]


@forgery("loose end is not in")
def unshown(events, run):
    listed(events, "STEP_DIED")
    events["waiting"].clear()


@forgery("CANCEL_REFUSED without")
def never_refused(events, run):
    listed(events, "CANCEL_REFUSED")
    events["p_kept"].clear()


@forgery("refused cancel is not")
def refusal_unlisted(events, run):
    claim = listed(events, "CANCEL_REFUSED")
    last(events)["get"]["open"].remove(claim)


@forgery("STEP_DIED without")
def step_revived(events, run):
    listed(events, "STEP_DIED")
    for step in Trip(events, run).order:
        last(events)["hist"] += [["BEGAN", "", step, "99", "", "", ""], ["ENDED", "FINISHED", step, "99", "", "", ""]]


@forgery("STEP_DIED without", rare=True)
def released_step_lost_nothing(events, run):
    trip, token = Trip(events, run), listed(events, "STEP_DIED")["token"]
    step, trip.overtaken = trip.maker(token), lambda step: False
    require(trip.step_died(token))
    events["end"] = [e for e in events["end"] if e.get("err") != "undone"]
    events["op"] = [o for o in events["op"] if o.get("step") != step or o["op"] == "cancel"]


@forgery("UNFOUNDED without")
def payment_came_first(events, run):
    token = listed(events, "UNFOUNDED")["token"]
    last(events)["hist"].sort(key=lambda h: not (h[0] == "GRANTED" and h[4] == token))


@forgery("UNFOUNDED without")
def bookings_all_stand(events, run):
    listed(events, "UNFOUNDED")
    events["p_cancel"].clear()


@forgery("LOST without")
def lost_but_rebooked(events, run):
    trip = Trip(events, run)
    token = next(t for t in trip.change if trip.refilled(t) and t not in trip.open)
    claim = dict(token=token, state="CLAIM_STATE_COMPENSATED", looseEnds=["LOOSE_END_LOST"])
    last(events)["get"].setdefault("open", []).append(claim)
    events["waiting"].append(dict(claim=claim, why="forged", remedy="forged"))


def failed_replacements(events, run):
    """Those of an open task's LOST room. It also drops the task's UNDONE answers, which are the other excuse."""
    token = listed(events, "LOST")["token"]
    require(not last(events)["desc"].get("closure"))
    events["end"] = [e for e in events["end"] if e.get("err") != "undone"]
    trip = Trip(events, run)
    return [o for o in events["op"] if trip.replaces(o, token) and trip.failed_at_the_provider(o, token)]


@forgery("cancelled for a replacement", rare=True)
def replacement_dropped_unasked(events, run):
    require(not failed_replacements(events, run))


@forgery("cancelled for a replacement", rare=True)
def replacement_never_granted(events, run):
    requests = [o["req"] for o in failed_replacements(events, run)]
    require(requests)
    events["grant"] = [e for e in events["grant"] if e["req"] not in requests]


@forgery("cancelled for a replacement", rare=True)
def replacement_refused_by_the_ledger(events, run):
    require(failed := failed_replacements(events, run))
    for o in failed:
        o["err"] = "overbudget"


@forgery("a keeping close cut", rare=True)
def close_came_before_the_chore(events, run):
    listed(events, "LOST")
    first(events["op"], op="close", cancel=False).update(t=-2, t1=-1)


@forgery("told UNDONE")
def undone_without_cause(events, run):
    done = result(events, step="pay")
    require(not events["p_cancel"])
    events["end"].append(done | dict(err="undone", over=[done["v"]["have"]]))


@forgery("told UNDONE")
def the_other_step_was_earlier(events, run):
    step = told(events, run, "it would change a later step's effect")["step"]
    last(events)["hist"].sort(key=lambda h: not (h[0] == "BEGAN" and h[3] == "1" and h[2] != step))


@forgery("told UNDONE", rare=True)
def it_would_change_nothing(events, run):
    aid = told(events, run, "it would change a later step's effect")["aid"]
    first(events["op"], aid=aid, err="undone", op="perform")["how"] = "keep"


@forgery("told UNDONE")
def it_made_the_change_itself(events, run):
    step = told(events, run, "another step changed its effect")["step"]
    for h in last(events)["hist"]:
        if h[1] == "CANCEL":
            h[2] = step


@forgery("dropped as UNDONE")
def dropped_unlisted(events, run):
    trip, done = Trip(events, run), result(events, step="pay")
    require(not trip.closure and not trip.open)
    done["err"], last(events)["hist"][trip.last["pay"].at][1] = "undone", "RELEASED"


@forgery("closed task never")
def close_stuck(events, run):
    closure = unsettled(events)
    closure["waiting"] = int(closure["waiting"]) + 1


@forgery("settled with a")
def close_settled_early(events, run):
    unsettled(events)["settled"] = True


@forgery("P2 a flight, a seat or a refund", sale=True)
def refunded_twice(events, run):
    again(events, standing(events, purpose="refund"))


@forgery("P2 two charges", sale=True)
def charged_twice(events, run):
    again(events, standing(events, purpose="charge"))


@forgery("P2 two rooms", sale=True)
def swap_leaves_both(events, run):
    again(events, standing(events, kind="lodging", purpose="book"))


@forgery("wrong money", sale=True)
def refund_not_carried(events, run):
    require(not last(events)["get"].get("open"))
    standing(events, purpose="charge")["amount"] += 7


@forgery("entries differ", sale=True)
def entry_lost(events, run):
    entries = last(events)["entries"]["entries"]
    entries.remove(first(entries, kind="flight"))


@forgery("account differs", sale=True)
def account_forgets(events, run):
    require(last(events)["account"]["account"].pop("used", 0))


@forgery("a check repeated another", sale=True)
def check_sends_the_total(events, run):
    first(events["p_replay"], state="stands")["amount"] += 1


@forgery("told of a refund", sale=True)
def refund_has_anothers_receipt(events, run):
    result(events, step="chat-3")["v"] = result(events, step="chat-1")["v"]


@forgery("a sale's step could not", sale=True)
def plain_step_refused(events, run):
    require(not events["task"][0]["racing"])
    events["end"] = [e | dict(err="conflict") if e["step"] == "night" else e for e in events["end"]]


@forgery("a sale's step could not", sale=True)
def refund_dropped_as_undone(events, run):
    require(events["task"][0]["racing"])
    result(events, step="chat-3").update(err="undone", over=[events["p_cancel"][-1]["token"]])
    events["end"] = [e for e in events["end"] if e["step"] != "chat-3" or "err" in e]
    events["p_act"] = [e for e in events["p_act"] if e["req"]["what"] != "case-2"]


@forgery("a sale's step could not", sale=True)
def undone_over_an_untouched_flight(events, run):
    require(events["task"][0]["racing"])
    flight = standing(events, kind="flight")
    require(flight["t"] < first(events["start"], step="night")["t"])
    result(events, step="night").update(err="undone", over=[flight["token"]])
    events["end"] = [e for e in events["end"] if e["step"] != "night" or "err" in e]


@forgery("the later request", sale=True)
def earlier_change_wins(events, run):
    require(not events["task"][0]["racing"])
    events["task"][0]["steps"].reverse()


@forgery("P2 one person was mailed twice", mail=True)
def second_mail(events, run):
    again(events, events["p_act"][0])


@forgery("P5 a call that was never sent", mail=True)
def unsent_mail_is_assumed(events, run):
    token = next(row[4] for row in last(events)["hist"] if row[1] == "ASSUMED")
    require([e[1] for e in last(events)["effects"] if e[0] == token] == ["committed"])
    run["exit"] = []
    for kind in "grant", "p_act":
        events[kind] = [e for e in events[kind] if e["token"] != token]


@forgery("a mail is missing", mail=True)
def mail_is_left_out(events, run):
    require(not last(events)["get"].get("open"))
    last(events)["effects"].pop()


def main(tasks, judge, run):
    """Returns how many forgeries were missed. One that fitted no task counts too, unless it is rare."""
    stored, missed = collections.defaultdict(dict), 0
    for name, events in tasks.items():
        if not last(events)["err"]:
            stored["sale" in events["task"][0], "mail" in events["task"][0]][name] = pickle.dumps(events)
    for forge, complaint, shape, rare in FORGERIES:
        caught = {}
        for name, sound in stored[shape].items():
            events, forged_run, fits = pickle.loads(sound), copy.copy(run), False
            with contextlib.suppress(StopIteration, IndexError):
                forge(events, forged_run)
                fits = True
            if fits:
                caught[name] = any(kind.startswith(complaint) for kind, *_ in judge(name, events, forged_run))
            if len(caught) == EACH:
                break
        passed = [name for name in caught if not caught[name]]
        missed += len(passed) + (not caught and not rare)
        print(f"forged {forge.__name__}: {sum(caught.values())} of {len(caught)} caught", *passed)
    return missed
