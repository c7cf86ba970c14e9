"""When docs/protocol.md prescribes UNDONE ("The later request wins") or a listed claim ("Loose ends"), for the rig's workload.
The ledger's label excuses nothing: each condition is looked up in the workers' requests, the providers' books and the task's history."""

import collections as co
import math

from record import BOUNDS

INF = float("inf")
Event = co.namedtuple("Event", "at kind cause step epoch token state outcome")
REFUSALS = ("undone", "stale", "conflict", "differs", "drift", "kept", "overbudget", "notperformed")
OTHER_SPAN = "UNDONE for another span of the same kind and subject"  # Documented, but the booking is never made.


def topic(a, b):
    return a["kind"] == b["kind"] and a["subject"] == b["subject"]


def overlap(a, b):
    return topic(a, b) and (
        not a["span"] or not b["span"] or (a["span"][0] < b["span"][1] and b["span"][0] < a["span"][1])
    )


class Trip:
    def __init__(self, events, run):
        self.run = run
        final = events["final"][0]
        self.events, self.closure = events, (final["desc"] or {}).get("closure")
        self.history = [
            Event(i, h[0], h[1], h[2], int(h[3] or 0), *h[4:]) for i, h in enumerate(final["hist"])
        ]  # A tombstone has none.
        self.act, self.gone = {a["token"]: a for a in events["p_act"]}, {c["token"]: c["t"] for c in events["p_cancel"]}
        self.req = {t: a["req"] for t, a in self.act.items()}
        self.kept = {e["token"] for e in events["p_kept"]}
        self.epoch = {b["aid"]: b["epoch"] for b in events["begun"]}
        self.open = {c["token"]: c for c in (final["get"] or {}).get("open", [])}
        self.state = {h.token: h.state for h in self.history if h.kind in ("GRANTED", "MOVED")}
        self.order = {h.step: h.at for h in reversed(self.history) if h.kind == "BEGAN"}
        self.last = {h.step: h for h in self.history if h.kind in ("BEGAN", "ENDED")}
        asked = {
            h.token: h
            for h in self.history
            if h.kind == "MOVED" and h.state == "CANCELLING" and h.cause in ("CANCEL", "CLOSED")
        }
        self.change = {
            t: h
            for t, h in asked.items()
            if h.step
            and t in self.gone
            and self.state[t] == "COMPENSATED"
            and any(self.would_change(o, t) and o["t"] < self.gone[t] for o in self.ops(h.step))
        }  # By a step that asked for it.
        self.commit = {
            h.token: h.at
            for h in reversed(self.history)
            if h.kind == "MOVED" and h.state == "COMMITTED" and h.token in self.req
        }

    def ops(self, step):
        return [o for o in self.events["op"] if o.get("step") == step]

    def maker(self, t):
        return self.req[t]["step"]

    def meets(self, o, t):
        return o["op"] == "perform" and topic(o["req"], self.req[t]) and o["req"]["span"] == self.req[t]["span"]

    def replaces(self, o, t):
        return self.meets(o, t) and o.get("how", "replace") == "replace"

    def would_change(self, o, t):
        return (o["op"] == "cancel" and o["token"] == t) or self.replaces(o, t)

    def later(self, a, b):  # The hub's clock must allow that order too.
        if self.history and self.order.get(a, -1) <= self.order.get(b, INF):
            return False

        def first(k, step, none):
            return min((e["t"] for e in self.events[k] if e["step"] == step), default=none)

        return a != b and first("begun", a, 0) > first("start", b, INF)

    def changers(self, t, by):
        if self.gone.get(t, INF) > by:
            return set()
        if self.history:
            return {self.change[t].step} if t in self.change else set()
        return {
            o["step"]
            for o in self.events["op"]
            if self.would_change(o, t) and o["t"] < self.gone[t] and o["t1"] > self.act[t]["t"]
        }

    def handed(self, step, t, by):  # A request whose answer was lost may have been handed it.
        return any(
            o["v"]["token"] == t
            if not o["err"]
            else o["err"] not in REFUSALS
            and o["t1"] > self.act[t]["t"]
            and (o.get("token") == t or (self.meets(o, t) and o.get("how", "keep") == "keep"))
            for o in self.ops(step)
            if o["op"] in ("perform", "keep") and o["t"] < by
        )

    def finished(self, step, by=INF):
        return any(f["step"] == step and f["t"] < by for f in self.events["finishing"]) and (
            not self.history or self.last[step].cause == "FINISHED"
        )

    def finishers(self, t, by=INF):
        return {
            b["step"] for b in self.events["begun"] if self.handed(b["step"], t, by) and self.finished(b["step"], by)
        }

    # ---- UNDONE
    def undone(self, e):
        """The row of the table that prescribes this refusal, or None. Every claim that it names must fit."""
        if e.get("err") != "undone":
            return None
        o = next((o for o in self.ops(e["step"]) if o["aid"] == e["aid"] and o["err"] == "undone"), None)
        rows = [
            self.row(e["step"], t, o, o["t1"] if o else e["t"]) if t in self.req else None for t in e.get("over", [])
        ]
        return rows[0] if rows and all(rows) else None

    def row(self, step, t, o, by):
        gave_up = any(x["op"] == "cancel" and x["token"] == t and not x["err"] and x["t1"] < by for x in self.ops(step))
        if (self.maker(t) == step or self.handed(step, t, by)) and not gave_up and self.changers(t, by) - {step}:
            return "another step changed its effect"
        if not o:
            return None
        if self.would_change(o, t) and self.act[t]["t"] < by and self.gone.get(t, INF) > o["t"]:
            if self.later(self.maker(t), step):
                return "it would change a later step's effect"
            own = any(g["token"] == t and g["aid"] == o["aid"] for g in self.events["grant"])
            if not own and any(self.later(f, step) for f in self.finishers(t, by)):
                return "it would change what a later step finished on"
        if any(
            self.maker(u) == step
            and self.meets(o, u)
            and u in self.commit
            and self.act[u]["t"] < o["t"] < self.gone.get(u, INF)
            for u in self.req
        ):
            return None

        def begun(c):
            return any(self.would_change(x, t) and x["t"] < by for x in self.ops(c))

        if (
            o["op"] == "perform"
            and topic(o["req"], self.req[t])
            and any(
                c != self.maker(t) and self.later(c, step) and begun(c) for c in self.changers(t, self.gone.get(t, 0))
            )
        ):
            return "it would claim what a later step changed" if overlap(o["req"], self.req[t]) else OTHER_SPAN

    def harm(self, step):
        """What a step that was dropped as UNDONE, short of its Finish, leaves behind with nobody told. A close takes that over."""
        if not self.history or self.closure or self.finished(step):
            return
        used = {
            o["v"]["token"]
            for o in self.events["op"]
            if o["op"] in ("perform", "keep") and not o["err"] and self.finished(o["step"])
        }
        over = {
            t
            for e in self.events["end"]
            if e["step"] == step and (self.undone(e) or "").startswith("it would change")
            for t in e["over"]
        }
        for t in self.req:
            if t in self.open:
                continue
            if t in over and t in self.change and not self.refilled(t):
                yield "dropped as UNDONE for an effect that was then given up", t
            if self.maker(t) == step and self.state.get(t) == "COMMITTED" and t not in used:
                yield "dropped as UNDONE, and its effect stands unlisted", t
            if (
                t in self.change
                and self.change[t].step == step
                and t in self.commit
                and not self.refilled(t)
                and not self.succeeded(t)
            ):
                yield "dropped as UNDONE, and what it cancelled is unlisted", t

    # ---- loose ends. Each returns what is wrong with the listing, or None.
    def after(self, t):
        return [u for u, at in self.commit.items() if at > self.change[t].at and u != t]

    def refilled(self, t):
        return any(overlap(self.req[u], self.req[t]) for u in self.after(t))

    def succeeded(self, t):
        return any(self.maker(u) == self.change[t].step and topic(self.req[u], self.req[t]) for u in self.after(t))

    def loose(self, t):
        c, rules = (
            self.open[t],
            {
                "LOOSE_END_CANCEL_REFUSED": self.cancel_refused,
                "LOOSE_END_LOST": self.lost,
                "LOOSE_END_STEP_DIED": self.step_died,
                "LOOSE_END_UNFOUNDED": self.unfounded,
            },
        )
        books = "CLAIM_STATE_" + ("COMPENSATED" if t in self.gone else "COMMITTED")
        if t not in self.act or c["state"] != books or not c.get("looseEnds") or set(c["looseEnds"]) - set(rules):
            return "left unresolved"
        if not any(w["claim"]["token"] == t and w.get("why") and w.get("remedy") for w in self.events["waiting"]):
            return "loose end is not in ListWaiting"
        return next(filter(None, (rules[end](t) for end in c["looseEnds"])), None)

    def refused(self):
        return {
            h.token
            for h in self.history
            if h.outcome == "KEPT" and h.token in self.kept and h.token not in self.gone and self.was_asked(h.token)
        }

    def was_asked(self, t):
        return (self.closure or {}).get("cancel") or any(self.would_change(o, t) for o in self.events["op"])

    def cancel_refused(self, t):
        return None if t in self.refused() else "CANCEL_REFUSED without cause"

    def lost(self, t):
        h = self.change.get(t)
        asked = h and [
            o
            for o in self.ops(h.step)
            if self.epoch.get(o["aid"]) == h.epoch
            and self.replaces(o, t)
            and o["t"] < self.gone[t]
            and o["t1"] > self.act[t]["t"]
        ]
        given_up = any(o["op"] == "cancel" and o["token"] == t and not o["err"] for o in self.events["op"])
        if not asked or given_up or self.refilled(t) or (self.closure or {}).get("cancel"):
            return "LOST without cause"
        if self.finished(h.step) and any(self.failed_at_the_provider(o, t) for o in asked):
            return None
        if self.succeeded(t):
            return "LOST, but its successor was committed"
        if self.closure and not self.finished(h.step) and not self.refused_rightly(h.step):
            return None if self.handed_out_before_the_close(t) else "a keeping close cut a replacement in half"
        return None if self.refused_rightly(h.step) else "cancelled for a replacement that was never made"

    def failed_at_the_provider(self, o, t):
        """Whether the ledger let the replacing call go, it booked nothing, and its caller was told so."""
        return o["err"] == "notperformed" and any(
            (g["aid"], g["req"]) == (o["aid"], o["req"])
            and self.gone[t] < g["t"] < o["t1"]
            and (g["token"] not in self.act or self.strayed(g, o["t1"]))
            for g in self.events["grant"]
        )

    def strayed(self, grant, told):
        """Whether a call broke its provider's bound, landed after its caller was told no, and was undone as a stray."""
        token = grant["token"]
        states = {h.state for h in self.history if h.token == token}
        is_late = self.act[token]["t"] > max(told, grant["t"] + BOUNDS.get(grant["p"], INF))
        return is_late and token in self.gone and "STRAY" in states and "COMMITTED" not in states

    def handed_out_before_the_close(self, t):
        closed = min(o["t1"] for o in self.events["op"] if o["op"] == "close")
        return any(e["token"] == t and e["t"] < closed for e in self.events["cancel_chore"] + self.events["p_cancel"])

    def refused_rightly(self, step):
        return any(e["step"] == step and self.undone(e) not in (None, OTHER_SPAN) for e in self.events["end"])

    def overtaken(self, step):
        lost = any(h.step != step and self.handed(step, u, self.gone[u]) for u, h in self.change.items())
        return lost or self.refused_rightly(step)

    def unfounded(self, t):
        """A payment that states no needs is for every booking that was granted before it."""
        granted = {h.token: h.at for h in self.history if h.kind == "GRANTED"}
        went = [
            h
            for h in self.history
            if h.state == "COMPENSATED" and h.token in self.gone and self.req[h.token]["kind"] != "payment"
        ]
        since = granted.get(t, math.inf)
        due = self.req[t]["kind"] == "payment" and any(granted.get(h.token, math.inf) < since < h.at for h in went)
        return None if due else "UNFOUNDED without cause"

    def misleads(self, t):
        return (
            "step that cancelled it died" in self.open[t].get("why", "")
            and t in self.change
            and self.finished(self.change[t].step)
        )

    def step_died(self, t):
        for step in {self.maker(t), self.change[t].step if t in self.change else self.maker(t)}:
            end = self.last[step]
            if self.closure or end.kind != "ENDED" or end.cause == "FINISHED":
                continue
            if any(e["step"] == step and "err" not in e for e in self.events["end"]):
                continue
            others = [h for u, h in self.change.items() if h.step != self.maker(u)]
            died = end.cause == "EXPIRED" or (
                end.cause == "RELEASED" and any(h.at < end.at and self.later(h.step, step) for h in others)
            )
            died = died or (end.cause == "RELEASED" and self.overtaken(step))
            in_doubt = step == self.maker(t) and next(
                (h.state for h in reversed(self.history[: end.at]) if h.token == t and h.kind == "MOVED"), None
            ) in ("IN_DOUBT", "FOUND")
            undone = any(self.maker(h.token) == step for h in others)
            if t not in self.gone and (died or in_doubt or undone):
                return None
            if t in self.change and (
                died if self.change[t].step == step else any(topic(self.req[u], self.req[t]) for u in self.after(t))
            ):
                return None
        return None if any(self.could_not_cancel(step, t) for step in self.last) else "STEP_DIED without cause"

    def could_not_cancel(self, step, t):
        """A call of the step has failed, and its last attempt was refused the cancel of what was booked meanwhile."""
        began = next((h for h in reversed(self.history) if h.kind == "BEGAN" and h.step == step), None)
        granted = {h.token: h for h in self.history if h.kind == "GRANTED"}
        if self.closure or not began or t in self.gone or self.last[step].cause == "FINISHED":
            return False
        if self.last[step].kind != "ENDED" or self.req[t]["kind"] == "payment":
            return False
        refused = any(
            o["op"] == "cancel" and o["token"] == t and self.epoch.get(o["aid"]) == began.epoch
            for o in self.ops(step)
            if o["err"] == "undone" or (o["err"] and o["err"] not in REFUSALS)  # Its answer may have been lost.
        )
        voided = {h.token for h in self.history if h.state == "VOID" and h.at < self.last[step].at}
        has_failed = any(h.step == step and u in voided for u, h in granted.items())
        named = self.open[t].get("stoppedStep") == step
        return refused and has_failed and named and self.later(self.maker(t), step) and granted[t].at > began.at
