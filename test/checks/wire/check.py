"""Judges a record of load.go.

A task's last history gives the order of its writes. The checker walks through it and judges each event. Every answer must be right at some point
of that walk, and those points must keep the order that the clients saw. Then it compares the providers' books, the feed, the accounts, and what
each replica says at the end. The nodes and the load share one clock."""

import bisect
import collections
import hashlib
import heapq
import json
import multiprocessing
import re
from pathlib import Path
import functools
import operator

HIGH = 1 << 62
UNKNOWN = {"no_answer", "unavailable", "canceled", "deadline_exceeded"}
UNSENT = {"not_sent", "invalid_argument", "resource_exhausted"}
FREE = {"VOID", "COMPENSATED", "AMENDED"}
UNRESOLVED = {"IN_DOUBT", "FOUND", "CANCELLING", "STRAY"}
NOTES = {"Snap", "Fed", "Listed", "Made", "Undone", "Failed", "Chore"}
MOVES = dict(
    CLAIMED="IN_DOUBT COMMITTED VOID FOUND COMPENSATED",
    IN_DOUBT="FOUND VOID COMMITTED COMPENSATED",
    FOUND="COMMITTED CANCELLING COMPENSATED",
    COMMITTED="CANCELLING COMPENSATED AMENDED",
    CANCELLING="COMPENSATED COMMITTED FOUND DUPLICATE",
    VOID="STRAY",
    STRAY="COMPENSATED DUPLICATE",
    DUPLICATE="CANCELLING COMPENSATED",
    COMPENSATED="",
    AMENDED="",
)


def span(intent):
    return (intent["span"].get("from", 0), intent["span"].get("to", 0)) if "span" in intent else (-HIGH, HIGH)


def overlap(a, b):
    return (
        a["kind"] == b["kind"] and a["subject"] == b["subject"] and span(a)[0] < span(b)[1] and span(b)[0] < span(a)[1]
    )


def trace(q):
    return hashlib.md5(q["claim_id"].encode()).hexdigest()


def gist(c):
    part = c.get("part", {})
    return c["state"], c.get("amount"), c.get("commit_seq"), c.get("pending"), part.get("paid"), part.get("held")


def joined(snap, name, field):
    return [item for page in snap.get(name, ()) for item in page.get(field, ())]


def claims_in(op):
    q = op["q"]
    return {"Claim": [q], "ClaimAll": q.get("claims", []), "Begin": [q["claim"]] if "claim" in q else []}.get(
        op["m"], []
    )


class Task:
    """What a history says up to some event."""

    def __init__(self, ops, snap, complain, counts):
        self.complain, self.counts, self.at, self.id = complain, counts, 0, 0
        self.events, self.entries, self.effects = (
            joined(snap, "history", "events"),
            joined(snap, "entries", "entries"),
            joined(snap, "effects", "effects"),
        )
        self.entry_ids = [e["id"] for e in self.entries]
        self.claims, self.open, self.live, self.epochs, self.done, self.decided = {}, {}, {}, {}, {}, {}
        self.slots, self.needs = collections.defaultdict(dict), collections.defaultdict(list)
        self.closed, self.settings, self.reserved, self.spent, self.seq = None, {}, 0, 0, 0
        self.landed, self.turns, self.shares, self.asked, self.keys, self.made_by = (
            set(),
            {},
            {},
            {},
            {},
            collections.defaultdict(list),
        )
        self.freed = {}
        self.used, self.exclusive, self.stopped, self.finished_on = [], {}, set(), {}
        self.causes, self.waves, self.turn_grants = collections.defaultdict(list), {}, collections.defaultdict(dict)
        self.carried = {
            e["claim"]["part"]["sale"] for e in self.events if e.get("claim", {}).get("part", {}).get("failed")
        }  # Later parts change with no event.
        self.marked = {
            op["q"]["token"]: op["q"]["amount"] for op in ops if op["m"] == "Mark" and "amount" in op["q"]
        }  # No event shows these.
        for op in ops:
            q, m = op["q"], op["m"]
            for one in claims_in(op):
                self.causes[trace(one)].append((op, one))
            self.causes[m, q.get("token") or q.get("step") or q.get("attempt", {}).get("step")].append(op)
            if m == "OpenTurn" and "turn" in op.get("r", ()):
                self.waves[op["r"]["turn"]] = {
                    call["id"]: v.get("wave", 0) for call, v in zip(q["calls"], op["r"]["verdicts"], strict=False)
                }

    def need(self, promise, holds, text, what):
        self.counts[promise] += 1
        if not holds:
            self.complain(promise, text, what)

    def caused(self, e, method, key, also=lambda op: True, refused=()):
        """The requests that can have caused an event."""
        ops = [
            op
            for op in self.causes[method, key]
            if ("r" in op or op["x"] in UNKNOWN or op["x"] in refused)
            and op["s"] // 1000 <= e["at_ms"] + 1000
            and also(op)
        ]
        self.need("C16", ops, f"no {method} that can have landed explains an event", e)
        return ops

    def share(self, c, fee, at_ms):
        """Keeps the budget's and the accounts' sums."""
        amount = 0 if c["state"] in FREE else c.get("amount", 0)
        if c["state"] == "CLAIMED":
            amount = min(amount, self.marked.get(c["token"], HIGH))
        old = self.shares.get(c["token"]) or [
            0,
            0,
            self.claims[c["follows"]["token"]].get("amount", 0) if c.get("follows", {}).get("how") == "AMEND" else 0,
        ]
        new = [0, amount, old[2]] if c.get("commit_seq") else [max(amount - old[2], 0), 0, old[2]]
        self.shares[c["token"]] = new
        if c.get("budget"):
            self.reserved, self.spent = self.reserved + new[0] - old[0], self.spent + new[1] - old[1] + fee
        change = new[0] + new[1] - old[0] - old[1] + fee
        self.used += [(name, at_ms, change, c["token"], c["state"]) for name in c.get("accounts", ()) if change]
        return change

    def granted(self, e, c):
        token, need = c["token"], self.need
        asks = [
            (op, q) for op, q in self.causes[c.get("trace_id")] if ("r" in op or op["x"] in UNKNOWN) and "dry" not in q
        ]
        need("C16/C38", asks, "a claim was granted that nobody asked for, or that was refused", e)
        need(
            "C19/C20",
            (c.get("trace_id"), c["step"], c["epoch"]) not in self.landed,
            "one claim id was granted twice",
            e,
        )
        self.landed.add((c.get("trace_id"), c["step"], c["epoch"]))
        need("C3/C39", re.fullmatch("[A-Z2-7]{20}", token) and token not in self.claims, "a bad or reused token", e)
        need(
            "C27/C117",
            self.live.get(c["step"]) == c["epoch"] and not self.closed,
            "a grant to an attempt that is not live",
            e,
        )
        base = c.get("follows", {}).get("token")
        need(
            "C2/C33",
            not [o for o in self.holders(c["intent"]) if o["token"] != base and o["state"] != "DUPLICATE"],
            "a held slot was granted",
            e,
        )
        shut = [
            o
            for o in self.open.values()
            if o["state"] in UNRESOLVED and (self.settings.get("gate") != "STEP" or o["step"] == c["step"])
        ]
        need("C8/C45/C46", not shut, "a grant through a shut gate", e)
        part = c.get("part", {})
        need("C79/C80", part.get("paid", 0) >= 0 <= part.get("held", 0), "a part takes more than there is", e)
        if part.get("purpose") in ("ADD", "REFUND", "CAPTURE"):
            key = part["sale"], part["purpose"], part.get("key")
            before = self.claims.get(self.keys.get(key))
            need(
                "C88",
                not before or before["state"] in ("VOID", "COMPENSATED") or before["part"].get("failed"),
                "one key made two calls",
                e,
            )
            self.keys[key] = token
        if base and c["follows"]["how"] == "AMEND":
            last = self.claims[base]
            gives_back = last["part"].get("purpose") == "REFUND" or last["part"].get("amount", 0) < 0
            need(
                "C75/C81",
                last["state"] == "COMMITTED" and (gives_back or not last.get("pending")),
                "a follow-up of a sale that is not final",
                e,
            )
        if base and c["follows"]["how"] == "REPLACE":
            need(
                "C59", self.claims[base]["state"] == "COMPENSATED", "a replacement was granted while its base stands", e
            )
        for op, q in asks[:1]:
            self.asked[token] = q
            need(
                "C131",
                set(q.get("accounts", ())) <= set(c.get("accounts", ()))
                and c.get("exclusive", 0) >= q.get("exclusive", 0),
                "a grant lacks its accounts",
                e,
            )
            if op["m"] == "Begin":
                need("C32", c["epoch"] == 1 or "reopen" in op["q"], "a Begin's claim was granted to a retry", e)
            for wanted in q.get("needs", ()):
                there = [o for o in self.holders(wanted["intent"]) if o["state"] != "DUPLICATE"]
                need(
                    "C101",
                    there and all(o["state"] == "COMMITTED" and not o.get("pending") for o in there),
                    "a grant whose needs do not stand",
                    e,
                )
            if "turn" in q:
                turn, call = q["turn"]["turn"], q["turn"]["call"]
                waves = self.waves[turn]
                need(
                    "C122/C124",
                    turn not in self.stopped or (turn, call) in self.stopped or base,
                    "a call of a stopped turn was granted",
                    e,
                )
                need(
                    "C124",
                    all(
                        self.claims[t].get("commit_seq")
                        for other, t in self.turn_grants[turn].items()
                        if waves[other] < waves[call]
                    )
                    and all(waves[other] <= waves[call] for other in self.turn_grants[turn]),
                    "a wave began before the one before had succeeded",
                    e,
                )
                self.turn_grants[turn][call] = token
        self.made_by[c["step"]].append(token)
        return [op for op, _ in asks]

    def moved(self, e, c):
        token, need, old, cause = c["token"], self.need, self.claims[c["token"]], e.get("cause")
        need(
            "C30/C44/C77",
            c["state"] == old["state"] or c["state"] in MOVES[old["state"]].split(),
            f"a move from {old['state']} to {c['state']}",
            e,
        )
        if c["state"] == "COMMITTED":
            need(
                "C2/C60",
                not [o for o in self.holders(c["intent"]) if o["token"] != token and o["state"] == "COMMITTED"],
                "two committed effects in a slot",
                e,
            )
        if c.get("commit_seq") and not old.get("commit_seq"):
            need(
                "C6",
                c["commit_seq"] > self.seq and self.effects[c["commit_seq"] - 1]["claim"]["token"] == token,
                "effects are not in commit order",
                e,
            )
            self.seq = c["commit_seq"]
            need(
                "C4/C11/C76",
                cause == "CLOSED" or self.live.get(e.get("step"), -1) == e.get("epoch"),
                "a commit by an attempt that is not live",
                e,
            )
        if cause == "COMMIT":
            return self.caused(e, "Commit", token, refused=("UNRESOLVED", "CONFLICT"))
        if cause == "FAIL":
            return self.caused(e, "Fail", token)
        if cause == "FINDING" and e["outcome"] in ("BARRED", "CANCELLED") and c["state"] != old["state"]:
            return self.caused(e, "Settle", token, lambda op: op["q"]["outcome"] == e["outcome"])

    def holders(self, intent):
        return [c for c in self.slots[intent["kind"], intent["subject"]].values() if overlap(c["intent"], intent)]

    def apply(self, e):
        kind, step, causes = e["kind"], e.get("step"), None

        def mine(op):
            return op["q"]["attempt"]["epoch"] == e["epoch"]

        if kind == "SET":
            self.settings = e["settings"]
        elif kind == "CLOSED":
            self.closed = e
        elif kind == "BEGAN":
            self.need(
                "C22/C117",
                step not in self.live and e["epoch"] == self.epochs.get(step, 0) + 1 and not self.closed,
                "an attempt began out of order",
                e,
            )
            causes = self.caused(
                e,
                "Begin",
                step,
                lambda op: op["q"]["lease_ms"] == e["lease_ms"] and (step not in self.done or op["q"].get("reopen")),
            )
            self.live[step] = self.epochs[step] = e["epoch"]
            self.landed.add((step, e["epoch"], e["lease_ms"]))
            self.decided[step, "began"] = e
            if self.done.pop(step, None):
                self.made_by[step] = [t for t in self.made_by[step] if self.claims[t]["state"] not in FREE]
        elif kind == "ENDED":
            self.need("C27", self.live.pop(step, None) == e["epoch"], "an attempt ended twice", e)
            if e["cause"] == "FINISHED":
                self.done[step] = e
                self.landed.add((step, e["epoch"], "finished"))
                own = [self.claims[t] for t in self.made_by[step]]
                self.need(
                    "C5/C29",
                    not [c for c in own if c["token"] in self.open],
                    "a step finished with an unresolved claim",
                    e,
                )
                self.finished_on[step] = [c["token"] for c in own if c["state"] == "COMMITTED"]
            elif e["cause"] == "RELEASED":
                causes = self.caused(e, "Release", step, mine)
            elif e["cause"] == "EXPIRED":
                began = self.decided[step, "began"]
                self.need("C28", e["at_ms"] - began["at_ms"] >= began["lease_ms"] - 60, "a lease ended early", e)
        elif kind == "DECIDED":
            self.decided[step, e["key"]] = e.get("payload")
        elif kind == "TURN":
            self.turns[e.get("key")] = e
            if " failed" in e["text"]:
                self.stopped.add(e.get("key"))
            if e["text"].startswith("stopped"):  # A call that has started may try again.
                self.stopped |= {(e["key"], call) for call in re.findall(r"call (\w+) failed", e["text"])}
        elif kind in ("GRANTED", "MOVED"):
            c = e["claim"]
            token = c["token"]
            causes = self.granted(e, c) if kind == "GRANTED" else self.moved(e, c)
            self.claims[token] = c
            for place, stays in (
                (self.open, c["state"] in UNRESOLVED | {"CLAIMED"}),
                (self.slots[c["intent"]["kind"], c["intent"]["subject"]], c["state"] not in FREE),
            ):
                place.update({token: c}) if stays else place.pop(token, None)
            if self.share(c, e.get("fee", 0), e["at_ms"]) > 0 and kind == "GRANTED" and c.get("budget"):
                self.need(
                    "C10/C86/C87",
                    self.reserved + self.spent <= self.settings["budgets"]["card"],
                    "a grant passes its budget",
                    e,
                )
            self.freed[token] = min(self.freed.get(token, HIGH), e["at_ms"]) if c["state"] in FREE else HIGH
            if c.get("exclusive"):
                held = self.exclusive.setdefault(token, [c["intent"], e["at_ms"], HIGH, token])
                held[2] = min(held[2], e["at_ms"]) if c["state"] in FREE else HIGH
        self.at, self.id = self.at + 1, e["id"]
        return causes

    def shows(self, *claims):
        return all(
            c["token"] in self.claims
            and (
                gist(c) == gist(self.claims[c["token"]])
                or (
                    c["state"] == self.claims[c["token"]]["state"] == "CLAIMED"
                    and c.get("amount") == self.marked.get(c["token"])
                )
                or (
                    c.get("part", {}).get("sale") in self.carried
                    and c["state"] == self.claims[c["token"]]["state"] != "COMMITTED"
                )
            )
            for c in claims
            if c and "state" in c
        )

    def same(self, shown, right):
        """Whether a page is as in the last reading. Two fields are known to change, and are counted apart."""

        def bare(e):
            return {**e, "claimed_amount": 0, "claim": {**e.get("claim", {}), "search_only": 0}}

        self.counts["pages that changed later"] += shown != right and list(map(bare, shown)) == list(map(bare, right))
        return list(map(bare, shown)) == list(map(bare, right))

    def answers(self, q, r):
        c = r.get("claim")
        if r.get("granted"):
            return "dry" in q or (c["state"] == "CLAIMED" and c.get("trace_id") == trace(q) and self.shows(c))
        return bool(c) and c["state"] != "CLAIMED" and self.shows(c, r.get("amended_to"))

    def heirs(self, step, epoch):
        """The last parts of a step's earlier sales, unless another step has changed their price or their intent."""
        parts = {t for t in self.made_by[step] if self.claims[t]["epoch"] < epoch}
        for token, c in self.claims.items():
            follows = c.get("follows", {})
            if follows.get("how") == "AMEND" and follows["token"] in parts and c["step"] != step:
                base = self.claims[follows["token"]]
                same = (c.get("amount"), c["intent"]) == (base.get("amount"), base["intent"])
                if same or c["part"].get("purpose") in ("CAPTURE", "RELEASE"):
                    parts.add(token)
        return {t for t in parts if self.claims[t]["state"] == "COMMITTED"}

    def fits(self, op):
        m, q, r, x = op["m"], op["q"], op.get("r"), op.get("x")
        a = q.get("attempt") or q.get("claims", [{}])[0].get("attempt")
        live = a and self.live.get(a["step"]) == a["epoch"]
        if x == "CLOSED":
            return self.closed
        if x and m == "Begin":
            step = q["step"]
            return (
                not self.closed
                and self.shows(*op["ref"].get("claims", ()))
                and (step in self.live if x == "BUSY" else step in self.epochs)
            )
        if x == "FENCED":
            return not live and self.epochs.get(a["step"], 0) >= a["epoch"]
        if x:
            return (
                (live or m in ("Commit", "Report"))
                and self.shows(*op.get("ref", {}).get("claims", ()))
                and (x != "WITHHELD" or q["turn"]["turn"] in self.turns)
            )
        if m == "Begin":
            if r.get("done"):
                return (
                    not self.closed
                    and self.done.get(q["step"], {"payload": 0}).get("payload") == r.get("result")
                    and all(
                        self.claims[t]["state"] != "COMPENSATED"
                        or self.claims[t].get("part", {}).get("purpose") == "HOLD"
                        for t in self.finished_on[q["step"]]
                    )
                )
            epoch, left = r["attempt"]["epoch"], {c["token"] for c in r.get("inherited", ())}
            return (
                self.live.get(q["step"]) == epoch
                and (q["step"], epoch, q["lease_ms"]) in self.landed
                and self.shows(*r.get("inherited", ()))
                and all(
                    t in left
                    for t in self.made_by[q["step"]]
                    if self.claims[t]["state"] not in FREE and self.claims[t]["epoch"] < epoch
                )
                and left >= self.heirs(q["step"], epoch)
                and all(self.decided.get((q["step"], d["key"])) == d["value"] for d in r.get("decisions", ()))
                and ("claim" not in r or self.answers(q["claim"], r["claim"]))
            )
        if m == "Claim":
            return live and self.answers(q, r)
        if m == "ClaimAll":
            return live and all(map(self.answers, q["claims"], r["claims"]))
        if m == "Commit":
            return (
                self.shows(r["claim"])
                and r["claim"].get("commit_seq")
                and (not r.get("finished") or (a["step"], a["epoch"], "finished") in self.landed)
            )
        if m == "Resolve":
            return live and self.shows(r["claim"])
        if m in ("Fail", "Report", "Settle", "FindClaim"):
            return "claim" in r and self.shows(r["claim"])
        if m == "Finish":
            return (a["step"], a["epoch"], "finished") in self.landed
        if m in ("Release", "FenceAttempt"):
            return not live and self.epochs.get(a["step"], 0) >= a["epoch"]
        if m == "Decide":
            return live and self.decided.get((a["step"], r["decision"]["key"])) == r["decision"]["value"]
        if m in ("OpenTurn", "PauseTurn"):
            return live and ("turn" not in r or r["turn"] in self.turns)
        if m in ("Mark", "EndTurnCall"):
            return live
        if m == "SetTask":
            return self.settings
        if m == "CloseTask":
            return self.closed
        if m == "GetTask":
            budget, shown = r.get("budgets", [{}])[0], r.get("open", ())
            if not self.shows(*shown):
                return False
            marks = sum(
                c["amount"] - self.shares[c["token"]][0]
                for c in shown
                if c["token"] in self.marked and c["state"] == "CLAIMED" and c.get("budget")
            )
            if any(
                c.get("follows", {}).get("how") == "AMEND"
                and (self.claims[c["follows"]["token"]].get("ended") or c["part"]["sale"] in self.carried)
                for c in self.open.values()
            ):
                marks = (
                    budget.get("reserved", 0) - self.reserved
                )  # The manual does not say what a follow-up of a failed part reserves.
            return (budget.get("reserved", 0), budget.get("spent", 0)) == (self.reserved + marks, self.spent) and set(
                self.open
            ) <= {c["token"] for c in shown}
        if m == "GetStanding":
            shown = [e["claim"] for e in r.get("effects", ())]
            return self.shows(*shown) and (
                "next_seq" in r
                or {c["token"] for c in shown}
                == {c["token"] for c in self.holders(q["overlapping"]) if c.get("commit_seq")}
            )
        if m == "DescribeTask":
            return (r.get("claims", 0), r.get("live_attempts", 0), "closure" in r) == (
                len(self.claims),
                len(self.live),
                bool(self.closed),
            ) and r.get("effects", 0) >= self.seq
        if m == "ListEffects":
            shown, after = r.get("effects", []), q.get("after_seq", 0)
            return (
                self.same(shown, self.effects[after : after + len(shown)])
                and (r.get("more") or after + len(shown) >= self.seq)
                and all(e["claim"]["commit_seq"] <= self.seq for e in shown)
            )
        if m == "ListEntries":
            shown, right = (
                r.get("entries", []),
                self.entries[
                    bisect.bisect(self.entry_ids, q.get("cursor", 0)) : bisect.bisect(self.entry_ids, self.id)
                ],
            )
            return shown == (right[: len(shown)] if "next_cursor" in r else right)
        if m == "GetHistory":
            shown = r.get("events", [])
            return self.same(shown, self.events[self.at - len(shown) : self.at][::-1]) and (shown or "next_cursor" in r)
        raise KeyError(m)


PROMISES = dict(
    Begin="C22/C23/C25/C26/C31/C53",
    Claim="C20/C35",
    ClaimAll="C43",
    Commit="C1/C21/C58",
    GetTask="C40/C86",
    ListEffects="C6",
    ListEntries="C84",
)


def walk(t, ops):
    """Places each answer at the earliest point at which it is right, once all that ended before it began are placed."""
    ops.sort(key=lambda op: op["s"], reverse=True)
    ends, ready = [(op["e"], id(op), op) for op in ops], []
    heapq.heapify(ends)

    def horizon():
        while ends and "placed" in ends[0][2]:
            heapq.heappop(ends)
        return ends[0][0] if ends else HIGH

    def place(candidates):
        while True:
            for op in candidates:
                if "placed" not in op and t.fits(op):
                    op["placed"] = t.id
            candidates = []
            while ops and ops[-1]["s"] <= horizon():
                candidates.append(ops.pop())
                candidates[-1]["earliest"] = t.id
            if not candidates:
                return
            ready.extend(candidates)

    def close(before):
        while horizon() < before:
            op = ends[0][2]
            t.complain("C16", f"{op['m']} {op.get('x', 'ok')} is right at no point", dict(op, latest=t.id))
            op["placed"] = None
            place([])

    t.counts.update(PROMISES[op["m"]] for op in ops if op["m"] in PROMISES)
    t.counts["C15/C16"] += len(ops)
    for e in t.events:
        ready[:] = [op for op in ready if "placed" not in op]
        place(list(ready))
        close(e["at_ms"] * 1000 - 3000)
        if causes := t.apply(e):
            close(min(op["s"] for op in causes))
    place(list(ready))
    close(HIGH)


def check_books(t, notes):
    books, made, since = collections.defaultdict(lambda: [0, 0]), {}, {}

    def sale_of(c):
        return c.get("part", {}).get("sale", c["token"])

    duplicates = {sale_of(e["claim"]) for e in t.events if e.get("claim", {}).get("state") == "DUPLICATE"}
    for op in sorted(notes["Made"] + notes["Undone"] + notes["Failed"], key=lambda op: op["s"]):
        book, c = books[op["sale"]], t.claims.get(op["token"])
        if not c:
            return t.complain("C1", "a provider was called with a token that the ledger does not have", op)
        if op["m"] == "Made" and any(
            o["sale"] == op["sale"] and o.get("ended") and o["s"] < op["s"] for o in notes["Undone"]
        ):
            books.pop(op["sale"])
        elif op["m"] == "Made":
            beside = duplicates | {
                op["sale"],
                c.get("follows", {}).get("how") == "SWAP" and sale_of(t.claims[c["follows"]["token"]]),
            }
            made[op["token"]], purpose, amount = op, op["purpose"], op["amount"]
            book[0] += {"HOLD": 0, "RELEASE": 0, "REFUND": -amount}.get(purpose, amount)
            book[1] = {"HOLD": amount, "RELEASE": 0, "CAPTURE": 0 if op["rest"] else book[1] - amount}.get(
                purpose, book[1]
            )
            t.need("C80", min(book) >= 0, "a provider gave back more than it had", op)
            t.need(
                "C2/C65/C66/C67",
                not [o for sale, o in since.items() if sale not in beside and overlap(o, c["intent"])],
                "two effects stood in one slot at a provider",
                op,
            )
            since[op["sale"]] = c["intent"]
            if purpose == "RELEASE" and not book[0]:
                del since[op["sale"]]
        elif op["m"] == "Failed":
            book[0] += made[op["token"]]["amount"]
        else:
            if (
                op.get("told", {})
                and op["told"].get("stated")
                and not any(o["sale"] == op["sale"] for o in notes["Failed"])
            ):
                t.need(
                    "C83",
                    book == [op["told"].get("paid", 0), op["told"].get("held", 0)],
                    "a cancel was told other amounts than the provider has",
                    op,
                )
            book[:] = op["fee"], 0
            since.pop(op["sale"], None)
    ours = collections.defaultdict(lambda: [0, 0])
    for e in t.entries:
        ours[e["sale"]] = [ours[e["sale"]][0] + e.get("paid", 0), ours[e["sale"]][1] + e.get("held", 0)]
    excused = {
        c.get("part", {}).get("sale", c["token"])
        for c in t.listed.values()
        if (c["state"] in UNRESOLVED and (c["state"], sale_of(c)) != ("FOUND", c["token"]))  # That has its entry.
        or {"CANCEL_UNPROVEN", "DISPUTED"} & set(c.get("loose_ends", ()))
    }
    for sale in (set(books) | set(ours)) - excused:
        t.need(
            "C84/C85",
            books[sale] == ours[sale],
            "the entries do not add up to the provider's books",
            dict(sale=sale, provider=books[sale], ledger=ours[sale]),
        )


def check_end(t, snap, notes):
    totals = joined(snap, "standing", "totals_by_budget") + snap["standing"][-1].get("uncommitted_totals", [])
    fees = sum(e.get("fee", 0) for e in t.events)
    t.need(
        "C84",
        [sum(e.get("paid", 0) for e in t.entries) - fees, sum(e.get("held", 0) for e in t.entries)]
        == [sum(x.get("amount", 0) for x in totals), sum(x.get("held", 0) for x in totals)],
        "the entries do not add up to what stands",
        {},
    )
    t.need(
        "C40/C86",
        t.fits(dict(m="GetTask", q={}, r=snap["task"][0])),
        "the last GetTask differs from the history",
        dict(ours=[t.reserved, t.spent], budgets=snap["task"][0].get("budgets")),
    )
    standing = joined(snap, "standing", "effects")
    t.need(
        "C6",
        {e["claim"]["token"] for e in standing}
        == {c["token"] for c in t.claims.values() if c.get("commit_seq") and c["state"] not in FREE},
        "what stands differs from the history",
        {},
    )
    for c in t.open.values():
        t.need("C7/C68/C70", c["state"] == "FOUND" and not t.closed, "at the end a claim is still open", c)
    t.need("C28", not t.live, "at the end an attempt is live", t.live)
    listed = {op["r"]["token"]: op["r"].get("loose_ends") for op in notes["Listed"] if op["label"] == snap["label"]}
    t.need(
        "C106",
        listed == {token: c.get("loose_ends") for token, c in t.listed.items()},
        "ListWaiting and GetTask differ",
        dict(listed=listed),
    )
    for e in standing:
        c, q = e["claim"], t.asked.get(e["claim"].get("part", {}).get("sale"), {})
        t.need("C75", not c.get("pending"), "at the end an effect is still pending", c)
        if t.closed and "cancelling" in t.closed["text"]:
            t.need(
                "C119",
                c["token"] in t.listed or any(t.claims[n]["state"] != "COMPENSATED" for n in e.get("needs", ())),
                "a close that cancels left an effect, unlisted",
                c,
            )
        if "needs" in q and c["token"] not in t.listed and c.get("amount"):
            t.need(
                "C103",
                all(t.holders(n["intent"]) for n in q["needs"]),
                "a payment stands, unlisted, and what it needs has gone",
                c,
            )
    for op in notes["Chore"]:
        c = op["r"]["claim"]
        if op["r"]["kind"] == "CANCEL":
            t.need(
                "C70",
                t.cancelled_at.get(c["token"], HIGH) <= op["e"] // 1000 + 3,
                "a cancellation went out before it was logged",
                op,
            )


def check_feed(t, notes, caught_up):
    fed = collections.defaultdict(list)
    for op in notes["Fed"]:
        fed[op["reader"]].append(op)

    def money(e):
        return (
            e["id"],
            e["at_ms"],
            e.get("paid", 0),
            e.get("held", 0),
            e.get("refunded", 0),
            e.get("sale"),
            e.get("purpose"),
            e.get("key"),
            str(e.get("accounts")),
        )

    for reader, times in caught_up.items():
        events, latest, first = [op["r"] for op in fed[reader] if op["r"]["kind"] == "CLAIM"], {}, {}
        if t.events and t.events[-1]["at_ms"] > times[-1][0] // 1000 - 1000:
            continue
        differ = {money(e) for e in events if e.get("paid") or e.get("held")} ^ set(map(money, t.entries))
        t.need(
            "O145/O147/O148",
            not differ,
            "a feed's entries are not the task's",
            dict(reader=reader, differ=sorted(differ, key=str)[:4]),
        )
        for e in sorted(events, key=lambda e: e["id"]):
            latest[e["token"]] = e
        for token, c in t.claims.items():
            e = latest.get(token, {})
            t.need(
                "O145",
                e.get("state") == c["state"]
                and (
                    c["state"] == "AMENDED"
                    or (e.get("amount"), e.get("pending")) == (c.get("amount"), c.get("pending"))
                ),
                "a feed ends with another state of a claim",
                dict(reader=reader, event=e, claim=c),
            )
            t.need(
                "O145",
                e.get("loose_ends") == t.listed.get(token, {}).get("loose_ends"),
                "a feed ends with other loose ends",
                dict(reader=reader, event=e, claim=t.listed.get(token)),
            )
        for op in fed[reader]:
            first.setdefault(op["r"].get("id"), op["e"])
        for id_, acknowledged in t.acknowledged:
            page = bisect.bisect(times, (acknowledged, 0))
            if page < len(times):
                t.need(
                    "O146",
                    first.get(id_, HIGH) <= times[page][1],
                    "caught_up, without an entry that was acknowledged before",
                    dict(reader=reader, id=id_, page=times[page]),
                )


def check_task(name, every, caught_up):
    found, counts, notes, ops = [], collections.Counter(tasks=1), collections.defaultdict(list), []

    def complain(promise, text, what):
        return found.append((promise, name, text, what))

    for op in every:
        (notes[op["m"]] if op["m"] in NOTES else ops).append(op)
    answered = [op for op in ops if op.get("x") not in UNKNOWN | UNSENT]
    counts.update("by " + op["v"] for op in answered)
    counts.update(unanswered=len(ops) - len(answered), provider_calls=len(notes["Made"]) + len(notes["Undone"]))
    snaps = notes["Snap"]
    if not snaps or "x" in snaps[-1]:
        counts["tombstones"] += 1
        if snaps and not (name.startswith("brief") and snaps[-1]["x"] == "CLOSED"):
            complain("C120", "a task cannot be read", snaps[-1])
        return found, counts, None
    t = Task(ops, snaps[-1], complain, counts)
    t.listed = {c["token"]: c for c in snaps[-1]["task"][0].get("open", ())}
    t.cancelled_at = {
        e["claim"]["token"]: e["at_ms"]
        for e in reversed(t.events)
        if e.get("claim", {}).get("state") in ("CANCELLING", "STRAY")
    }
    counts.update(
        events=len(t.events), spilled=bool(t.events) and (len(t.events) > 4096 or t.events[-1]["id"] > 4 << 20)
    )
    for snap in snaps[:-1]:
        events = joined(snap, "history", "events")
        t.need(
            "C1/C15",
            events == t.events[: len(events)],
            "two replicas have different histories",
            dict(
                label=snap["label"],
                first=next(((a, b) for a, b in zip(events, t.events, strict=False) if a != b), None),
            ),
        )
        if len(events) == len(t.events):
            for part, field in (
                ("entries", "entries"),
                ("effects", "effects"),
                ("standing", "effects"),
                ("task", "open"),
                ("task", "budgets"),
                ("described", None),
            ):
                one, other = (joined(s, part, field) if field else s[part] for s in (snap, snaps[-1]))
                t.need(
                    "C6/C15",
                    one == other or (name.startswith("brief") and not field),
                    f"two replicas differ in {part} {field}",
                    dict(
                        label=snap["label"],
                        first=next(((a, b) for a, b in zip(one, other, strict=False) if a != b), None),
                    ),
                )
    try:
        walk(t, answered)
    except (KeyError, IndexError) as error:
        complain("C16", f"the history makes no sense: {error!r}", dict(at=t.id))
        return found, counts, None
    committed = {
        e["claim"]["token"]: e["id"]
        for e in reversed(t.events)
        if e.get("cause") == "COMMIT" and e["claim"].get("commit_seq")
    }
    entered = set(t.entry_ids)
    t.acknowledged = [
        (committed[op["q"]["token"]], op["e"])
        for op in ops
        if op["m"] == "Commit" and "r" in op and committed.get(op["q"]["token"]) in entered
    ]
    check_books(t, notes)
    check_end(t, snaps[-1], notes)
    check_feed(t, notes, caught_up)
    return (
        found,
        counts,
        dict(
            name=name,
            reserves=reserves(t, ops),
            maybe_taken=maybe_taken(t, ops),
            used=t.used,
            exclusive=list((taken_when_handed(t, ops) | t.exclusive).values()),
            entries=[(e["id"], e["at_ms"], e.get("paid", 0)) for e in t.entries],
            acknowledged=t.acknowledged,
        ),
    )


def taken_when_handed(t, ops):
    """An exclusive call that is handed a plain effect takes its slot, with no event in the history."""
    answers = [op for op in ops if op["m"] in ("Claim", "ClaimAll", "Begin") and "r" in op]
    return {
        c["token"]: [c["intent"], op["e"] // 1000, t.freed[c["token"]], c["token"]]
        for op in sorted(answers, key=lambda op: -op["e"])
        for answer in (op["r"].get("claim", {}) if op["m"] == "Begin" else op["r"], *op["r"].get("claims", ()))
        if (c := answer.get("amended_to") or answer.get("claim", {})).get("exclusive") and c["token"] in t.freed
    }


def maybe_taken(t, ops):
    """The slots of standing effects that such a call may have taken, since it got no answer."""
    asked = [q["intent"] for op in ops if op.get("x") in UNKNOWN for q in claims_in(op) if q.get("exclusive")]
    stand = [t.claims[token]["intent"] for token, freed in t.freed.items() if freed == HIGH]
    return {(i["kind"], i["subject"], *span(i)) for i in stand if any(overlap(i, other) for other in asked)}


def reserves(t, ops):
    """The accounts and slots that a replacement which was never made may keep (C134)."""

    def keeps_its_share(c):
        ends = set(c.get("loose_ends", ()))
        stopped = c["state"] == "COMPENSATED" and c["intent"]["kind"] == "payment" and "STEP_DIED" in ends
        return stopped or {"LOST", "UNPAID"} & ends  # A charge whose needs have gone is not UNPAID.

    lost = [c for c in t.listed.values() if keeps_its_share(c) and not t.closed]
    asks = [
        x
        for c in lost
        for op in ops
        for q in claims_in(op)
        if q.get("if_differs") == "REPLACE" and q["intent"] == c["intent"]
        for x in (q, c)
    ]
    return {
        key
        for q in asks
        for key in [
            *q.get("accounts", ()),
            q.get("exclusive") and (q["intent"]["kind"], q["intent"]["subject"], *span(q["intent"])),
        ]
    }, 460 * len(lost)


def check_shared(ops, tasks):
    found, counts = [], collections.Counter()

    def need(promise, holds, text, what):
        counts[promise] += 1
        found.extend([] if holds else [(promise, "", text, what)])

    used, slots = collections.Counter(), collections.defaultdict(list)
    limits = {op["name"]: op["r"]["limit"] for op in ops if op["m"] == "Account"}
    for name, at_ms, change, token, state, task in sorted((*u, t["name"]) for t in tasks for u in t["used"]):
        used[name] += change
        if change > 0 and state == "CLAIMED" and name.startswith("exact"):
            need(
                "C131/C133",
                used[name] <= limits[name],
                "a grant passes a shared limit",
                dict(account=name, used=used[name], token=token, task=task, at_ms=at_ms),
            )
    for t in tasks:
        for intent, begun, ended, token in t["exclusive"]:
            others = slots[intent["kind"], intent["subject"]]
            clash = [
                o
                for o in others
                if o[0] != t["name"] and overlap(o[1], intent) and o[2] < ended - 1 and begun < o[3] - 1
            ]
            need(
                "C136/C137",
                not clash,
                "two tasks held one exclusive slot",
                dict(task=t["name"], token=token, held=[begun, ended], other=clash[:1]),
            )
            others.append((t["name"], intent, begun, ended, token))
    entries = {(t["name"], id_): (at_ms, paid) for t in tasks for id_, at_ms, paid in t["entries"]}
    acknowledged, names = (
        [(t["name"], id_, at) for t in tasks for id_, at in t["acknowledged"]],
        {t["name"] for t in tasks},
    )
    for op in ops:
        if op["m"] == "Account":
            slack = sum(t["reserves"][1] for t in tasks if op["name"] in t["reserves"][0])
            need(
                "C133/C134/C139",
                0 <= op["r"].get("used", 0) - used[op["name"]] <= slack and "asked" not in op["r"],
                "an account differs from its tasks",
                dict(op, tasks=used[op["name"]]),
            )
        elif op["m"] == "Slots":
            right = {(o[0], *span(o[1])) for o in slots[op["q"]["kind"], op["q"]["subject"]] if o[3] == HIGH}
            shown = {(h["task"], h.get("from"), h.get("to")) for h in op["r"].get("holders", ())}
            right |= {
                h
                for h in shown
                for t in tasks
                if t["name"] == h[0]
                and (op["q"]["kind"], op["q"]["subject"], *h[1:]) in t["reserves"][0] | t["maybe_taken"]
            }
            need(
                "C137",
                shown == right,
                "the holders of a slot differ from the tasks",
                dict(q=op["q"], label=op["label"], extra=list(shown - right), missing=list(right - shown)),
            )
        elif op["m"] == "Spending":
            shown = collections.Counter((task, id_) for task, id_, _ in op["entries"])
            wrong = [
                e
                for e in op["entries"]
                if shown[e[0], e[1]] > 1 or (e[0] in names and entries.get((e[0], e[1]), (0, None))[1] != e[2])
            ]
            missing = [
                (task, id_)
                for task, id_, at in acknowledged
                if at < op["s"] and (task, id_) not in shown and entries[task, id_][0] >= op["from"]
            ]
            need(
                "O141",
                not wrong and not missing and op["paid"] == sum(e[2] for e in op["entries"]),
                "spending counts an entry twice, or not at all",
                dict(op, entries=len(shown), wrong=wrong[:5], missing=missing[:5], counts=[len(wrong), len(missing)]),
            )
        elif op["m"] == "Fed":
            need("O145", op["r"].get("reason") in (None, "REPLAY_REASON_NEW"), "a feed began again", op)
        elif op["m"] != "CaughtUp":
            need("C144", False, "a second result, or an odd answer", op)
    return found, counts


def read(path):
    tasks = collections.defaultdict(list)
    with open(path) as lines:
        for line in lines:
            op = json.loads(line)
            tasks[op["t"]].append(op)
    return tasks


def shared_ops(folder):
    with open(folder / "00.jsonl") as lines:
        ops = [json.loads(line) for line in lines if '"t":""' in line]
    caught_up = collections.defaultdict(list)
    for op in ops:
        if op["m"] == "CaughtUp":
            caught_up[op["reader"]].append((op["s"], op["e"]))
    return ops, caught_up


def check_file(job):
    return [check_task(name, ops, job[1]) for name, ops in read(job[0]).items() if name]


def main(folder):
    folder = Path(folder)
    ops, caught_up = shared_ops(folder)
    with multiprocessing.Pool(4) as pool:
        results = functools.reduce(
            operator.iadd,
            pool.map(
                check_file,
                [(path, caught_up) for path in sorted(folder.glob("??.jsonl"), key=lambda p: -p.stat().st_size)],
                1,
            ),
            [],
        )
    results.append(check_shared(ops, [r[2] for r in results if r[2]]))
    found, counts = [f for r in results for f in r[0]], collections.Counter()
    for r in results:
        for key, n in r[1].items():
            counts.update(dict.fromkeys(key.split("/"), n))
    (folder / "counts.json").write_text(json.dumps(dict(sorted(counts.items()))))
    (folder / "broken.jsonl").write_text("".join(json.dumps(f) + "\n" for f in found))
    for (promise, text), n in collections.Counter((f[0], f[2][:90]) for f in found).most_common(40):
        print(f"{n:6} {promise}: {text}")
    print({key: n for key, n in counts.items() if key[0].islower()})
    print(f"BROKEN: {len(found)} complaints, in broken.jsonl" if found else "every promise held")
    return 1 if found else 0
