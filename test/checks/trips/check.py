"""Judges a record of load.py.

Each answer is compared with the task as it was read just before and just after. A refusal needs a cause in that
state, and a success must have none against it. The checker keeps attempts and inputs by itself."""

import collections
import gzip
import itertools
import json
import random

from load import LIMIT, outline
from plain import gist, state

UNRESOLVED = {"IN_DOUBT", "FOUND", "CANCELLING", "STRAY"}
NOTICED_WITHIN = 4  # Seconds until a leader knows that it does not serve.
FOLLOW_UPS = {"PURPOSE_CAPTURE", "PURPOSE_RELEASE", "PURPOSE_ADD", "PURPOSE_REFUND"}


def slot(intent):
    span = intent.get("span", {"from": -99, "to": 99})
    return intent["kind"], intent.get("subject", "").strip().lower(), int(span["from"]), int(span["to"])


def akin(a, b):
    a, b = slot(a), slot(b)
    return a[0] == b[0] and (a[1] == b[1] or not a[1] or not b[1])


def overlap(a, b):
    return akin(a, b) and slot(a)[2] < slot(b)[3] and slot(b)[2] < slot(a)[3]


def number(message, field):
    return int(message.get(field, 0))


def ends(claim):
    return {end.removeprefix("LOOSE_END_") for end in claim.get("looseEnds", ())}


def sale(claim):
    return claim["part"]["sale"]


class Reading:
    def __init__(self, read):
        self.entries, self.listed = read["entries"], {c["token"]: c for c in read["open"]}
        self.claims = {c["token"]: c for c in read["standing"]} | self.listed
        self.used = number(read["budget"], "reserved") + number(read["budget"], "spent")
        self.holders = [
            c
            for c in self.claims.values()
            if state(c) not in ("VOID", "COMPENSATED", "AMENDED")
            and not (state(c) == "DUPLICATE" and c.get("writtenOff"))
        ]
        self.gist = self.used, self.entries, {t: (state(c), c.get("amount"), ends(c)) for t, c in self.claims.items()}

    def having(self, *states):
        return [c for c in self.holders if state(c) in states]

    def within(self, intent):
        return [c for c in self.holders if overlap(c["intent"], intent)]

    def named(self, need):
        if "intent" in need:
            return [c for c in self.within(need["intent"]) if not c.get("writtenOff")]
        return [c for c in self.holders if c["token"] == need["token"]]

    def covers(self, intent):
        spans = [
            slot(c["intent"])[2:] for c in self.within(intent) if state(c) == "COMMITTED" and not c.get("disputed")
        ]
        nights = range(*slot(intent)[2:]) if "span" in intent else ()
        return bool(spans) and all(any(first <= night < last for first, last in spans) for night in nights)


class Judge:
    def __init__(self, trip, counts):
        self.trip, self.counts, self.complaints = trip, counts, []
        self.live, self.epochs, self.inputs, self.ranks, self.done = (
            {},
            collections.Counter(),
            {},
            collections.Counter(),
            {},
        )
        self.closed, self.step_gate = None, trip["ops"][0]["request"].get("gate") == "GATE_STEP"
        self.known, self.asked, self.counted, self.changed_at, self.began_at = (
            {},
            {},
            collections.defaultdict(set),
            {},
            {},
        )
        self.moved_at, self.gone, self.bases, self.reserves = 0, {}, {}, {}
        self.misled = []  # The attempts that were handed an effect which had gone.

    def need(self, promises, holds, text):
        self.counts.update(promises.split())
        if not holds:
            self.complaints.append((promises, text, self.trip["id"], self.at))

    def judge_script(self):
        for at, op in enumerate(self.trip["ops"]):
            self.at = at
            self.counts.update(answers=1, resent=op["copies"] > 1, refusals=gist(op["answer"]).isupper())
            for due in op["due"]:
                text = f"{self.trip['script']}: {op['method']} gave {due['got']}, and not one of {due['right']}"
                self.need(due["promises"], due["got"] in due["right"], text[:300])
            if period := op.get("served"):
                since, until = period["since"], period["until"]
                down = [min(until, last) - max(since, first) for first, last in self.trip["outages"]]
                served = until - since - sum(max(seconds - NOTICED_WITHIN, 0) for seconds in down)
                self.need("C116 C120 O130", served >= period["least"], "an outage counted as time served")

    def judge_looks(self):
        trip, looks, self.at = self.trip, [look for look in self.trip["looks"] if not look["code"]], 0
        commits = [
            op for op in trip["ops"] if op["method"] == "Commit" and "answered" in op and "claim" in op["answer"]
        ]
        for look in trip["looks"]:
            if look["revoked"] is not None and look["node"] not in look["revoked"].get("unreached", ()):
                self.need("O62 O63", look["code"] == "unauthenticated", "a revoked key was served")
        for look in looks:
            effects = look["effects"]
            self.need("O57 O60", not look["payloads"], "a limited key saw a payload")
            for task, provider in look["homes"]:
                own = provider == trip["provider"] or provider.startswith(task)
                self.need("O56", task == trip["task"] and own, "a read had another's effect")
            for earlier in (other["effects"] for other in looks[-50:] if other["answered"] < look["sent"]):
                self.need("C6", effects[: len(earlier)] == earlier, "a read went back")
            for op in commits:
                if op["answered"] < look["sent"]:
                    self.need("C6", op["request"]["token"][:8] in effects, "a read missed an acknowledged commit")

    def judge_twin(self):
        self.at, last = len(self.trip["twin"]) - 1, self.trip["twin"][-1]
        op = self.trip["ops"][self.at]
        # A second copy may rightly have another answer, and an account hears of a refund a moment late.
        if last["copies"] == op["copies"] == 1 and "in account" not in last["message"] + op["answer"].get(
            "message", ""
        ):
            told = outline(op["answer"])
            self.need("C15 C16", told == last["told"], f"{op['method']} was {told}, and its twin {last['told']}")

    def run(self, until=None):
        self.judge_looks()
        if "script" in self.trip:
            self.judge_script()
            return self.complaints
        self.after = Reading(self.trip["ops"][0]["after"])
        for at, op in enumerate(self.trip["ops"][:until]):
            self.at = at
            self.before, self.after, self.op, told = self.after, Reading(op["after"]), op, gist(op["answer"])
            self.counts.update(answers=1, resent=op["copies"] > 1, refusals=told.isupper())
            self.follow()
            if op["method"] == "Review/FenceAttempt":  # It clears the rank even if the step's last attempt has ended.
                step, epoch = op["request"]["attempt"]["step"], number(op["request"]["attempt"], "epoch")
                self.ranks[step] *= epoch != self.epochs[step]
            if op["role"]:
                promise = {"dry": "C38", "repeat": "C19", "bad": "C143 C145"}[op["role"]]
                # A copy of UNDO_FAILED cannot be told from a second failure, which only a person can judge.
                unclear = (
                    op["request"].get("outcome") == "REPORT_UNDO_FAILED" and self.before.entries == self.after.entries
                )
                self.need(
                    promise,
                    unclear or self.before.gist == self.after.gist,
                    f"a {op['role']} {op['method']} changed the task",
                )
                self.need(
                    promise, (told == "invalid_argument") == (op["role"] == "bad"), f"a {op['role']} request was {told}"
                )
                if op["method"] in ("Commit", "Finish"):
                    self.need("C21", told == "ok", f"a repeated {op['method']} was {told}")
            elif self.is_live(op, told):
                rule = getattr(self, "on_" + op["method"].split("/")[-1].lower(), None)
                if rule:
                    rule(op["request"], op["answer"], told)
            if op.get("in_turn") and not (told == "KEPT" and self.was_just_kept()):
                self.need(
                    "C122 C123",
                    told in ("granted", "ok", "UNRESOLVED") and not op["answer"].get("differs"),
                    f"a {op['method']} of a turn that passed was {told}",
                )
            if told.isupper() and told not in ("UNRESOLVED", "UNDONE") and op["method"] != "Commit":
                self.need(
                    "C16", self.before.gist == self.after.gist, f"a {op['method']} that was {told} changed the task"
                )
        if not until:
            self.at_the_end()
            self.judge_twin()
        return self.complaints

    def was_just_kept(self):
        """Whether the provider has refused a cancellation since the turn was judged."""
        since = itertools.takewhile(lambda op: op["in_turn"], reversed(self.trip["ops"][: self.at]))
        return any(f["outcome"] == "OUTCOME_KEPT" for op in since for f in op["request"].get("findings", ()))

    def follow(self):
        """Notes what has changed, and judges what must hold of every reading."""
        before, after = self.before, self.after
        self.known |= after.claims
        for finding in self.op["request"].get("findings", ()):
            if finding.get("manual"):
                self.bases.pop(finding["token"], None)
        for c in before.holders:
            now = after.claims.get(c["token"])
            if (
                not now
                or state(now) in ("CANCELLING", "COMPENSATED", "DUPLICATE")
                or now.get("amount") != c.get("amount")
                or now.get("disputed")
            ):
                self.changed_at[sale(c)], self.gone[c["token"]] = self.at, c
        self.moved_at = self.moved_at if before.gist == after.gist else self.at
        effects = after.having("COMMITTED")
        self.need(
            "C2 C33 C34 C60",
            not any(overlap(a["intent"], b["intent"]) for i, a in enumerate(effects) for b in effects[:i]),
            "a slot has two committed effects",
        )
        self.need("C1 C6 C84", after.entries[: len(before.entries)] == before.entries, "an entry changed or went")
        order = [number(c, "commitSeq") for c in self.op["after"]["standing"]]
        self.need("C6", order == sorted(order), "effects are out of order")
        for c in effects:
            if (bases := self.bases.get(c["token"])) and not (self.closed and self.closed["cancel"]):
                stand = {sale(base) for base in after.holders}
                self.need(
                    "C103" if "needs" in self.asked[c["token"]] else "C105",
                    bases <= stand or ends(c),
                    "what a claim was for has gone, and it is not listed",
                )
        self.need(
            "C106",
            all(c.get("why") and c.get("remedy") for c in after.listed.values() if ends(c)),
            "a loose end has no reason or remedy",
        )

    def is_live(self, op, told):
        request = op["request"]
        attempt = request.get("claims", [request])[0].get("attempt")
        if not attempt:
            return True
        live = self.live.get(attempt["step"]) == attempt["epoch"]
        ended_itself = (op["method"] == "Finish" and attempt["step"] in self.done) or (
            op["method"] == "Release" and op["copies"] > 1
        )
        if op["method"] != "Review/FenceAttempt" and not ended_itself:
            self.need("C4 C11 C27", live == (told != "FENCED"), f"{op['method']} was {told}, and live is {live}")
        if (
            not live
            and op["method"] == "Commit"
            and request["token"] in {c["token"] for c in self.before.having("IN_DOUBT")}
        ):
            self.need(
                "C30",
                state(self.after.claims[request["token"]]) in ("FOUND", "CANCELLING"),
                "a fenced commit is no evidence",
            )
        return live

    def counts_on_a_change(self, step):
        return bool(self.counted[step] & set(self.changed_at))

    def on_begin(self, request, answer, told):
        step = request["step"]
        undone = {"UNDONE", "UNRESOLVED"} if self.counts_on_a_change(step) else set()
        if self.inputs.get(step, request["input"]) != request["input"]:
            promise, due = "C24", {"CONFLICT"}
        elif step in self.done:
            lost = self.done[step] - {sale(c) for c in self.before.holders}
            promise, due = "C23 C53", undone if lost else undone | {"done"}
        elif 0 < request["rank"] < self.ranks[step]:
            promise, due = "C26", {"FENCED"}
        elif step in self.live and not request["takeover"]:
            promise, due = "C26", {"BUSY"}
        else:
            promise, due = "C22 C51", undone | {"ok"}
        self.need(promise, told in due, f"Begin was {told}, and not one of {sorted(due)}")
        if told != "ok":
            return
        self.fence(step)
        self.epochs[step] += 1
        self.need("C22", number(answer["attempt"], "epoch") == self.epochs[step], "an epoch is not the next")
        left = {c["token"] for c in self.after.holders if c["step"] == step}
        self.need(
            "C12 C22",
            left <= {c["token"] for c in answer.get("inherited", ())},
            "a retry is not told all that it inherits",
        )
        self.live[step], self.began_at[step] = answer["attempt"]["epoch"], self.at
        self.inputs.setdefault(step, request["input"])
        self.ranks[step] = max(self.ranks[step], request["rank"])

    def fence(self, step):
        self.live.pop(step, None)
        for c in self.before.having("CLAIMED"):
            if c["step"] == step:
                now = [state(other) for other in self.after.holders if other["token"] == c["token"]]
                due = [[]] if "start_unread" in self.asked[c["token"]] else [["IN_DOUBT"], ["FOUND"]]
                self.need("C27 C41", now in due, f"a fenced attempt's call is {now}")

    def on_mark(self, request, _, told):
        if told == "ok":
            self.asked[request["token"]].pop("start_unread")

    def causes(self, request):
        """For each refusal of a claim: whether it may be given, and whether it rules a grant out."""
        before, step, wanted, amount = self.before, request["attempt"]["step"], request["intent"], request["amount"]
        purpose, there = request["terms"]["purpose"], before.within(wanted)
        exact = [c for c in there if state(c) == "COMMITTED" and slot(c["intent"]) == slot(wanted)]
        unresolved, follows_up = before.having(*UNRESOLVED), purpose in FOLLOW_UPS
        if follows_up and [state(c) for c in there] == ["COMMITTED"]:  # Its turn may have put another sale there.
            exact = there
        named = [[c for c in before.named(need) if c not in exact] for need in request.get("needs", ())]
        unmet = any(not some or any(state(c) != "COMMITTED" or c.get("disputed") for c in some) for some in named)
        vacated = [c for c in before.listed.values() if ends(c) & {"LOST", "UNPAID"}]
        part = exact[0]["part"] if exact else {}
        too_much = amount > number(
            part, {"PURPOSE_CAPTURE": "held", "PURPOSE_REFUND": "paid"}.get(purpose, "")
        ) and purpose in ("PURPOSE_CAPTURE", "PURPOSE_REFUND")
        refunds = any(e.get("refunded") for e in before.entries) and "needs" in request
        inherited = [
            c
            for c in self.known.values()
            if c["step"] == "imported" or (c["step"] == step and c["epoch"] != self.live[step])
        ]
        same = exact and self.is_same(request, exact[0]) and "needs" not in request and not exact[0].get("unfounded")
        spent = before.used + sum(max(number(c, "amount"), self.reserves.get(c["token"], 0)) for c in vacated)
        spent += sum(
            max(self.reserves.get(c["token"], 0) - number(c, "amount"), 0) for c in before.having("CANCELLING")
        )
        return dict(
            UNRESOLVED=(
                unresolved or (exact and (self.after.having("CANCELLING") or before.having("CLAIMED"))),
                [c for c in unresolved if not self.step_gate or c["step"] == step or c in there],
            ),
            CONFLICT=(
                there != exact or too_much or refunds or any(self.may_succeed(request, c) for c in self.gone.values()),
                there != exact or too_much,
            ),
            DIFFERS=(
                exact and (follows_up or not same),
                exact
                and not follows_up
                and request.get("if_differs") in (None, "IF_DIFFERS_REFUSE", "IF_DIFFERS_KEEP"),
            ),
            UNMET=(
                unmet
                or (follows_up and not there)
                or (named and self.gone)
                or (purpose == "PURPOSE_CAPTURE" and "needs" in self.asked[part["sale"]]),
                unmet,
            ),
            DRIFT=({sale(c) for c in inherited} & {sale(c) for c in before.holders}, False),
            OVER_BUDGET=(spent + amount > LIMIT and purpose not in FOLLOW_UPS - {"PURPOSE_ADD"}, False),
            KEPT=(exact and sale(exact[0]) in self.trip["kept"], False),
            UNDONE=(self.changed_at or exact, False),
            BUSY=(
                exact and {c["step"] for c in self.known.values() if sale(c) == sale(exact[0])} - {step, *self.done},
                False,
            ),
            STALE=(
                request["attempt"] in self.misled
                or (self.moved_at > self.began_at[step] and (named or self.counts_on_a_change(step) or exact)),
                False,
            ),
        )

    def may_succeed(self, request, gone):
        """A claim for another subject does only if its step has asked to cancel the effect that has gone."""
        cancels = [
            op["request"]
            for op in self.trip["ops"][: self.at]
            if op["request"].get("resolution") == "RESOLUTION_CANCEL" and op["request"]["token"] in self.known
        ]
        step = request["attempt"]["step"]
        asked = any(c["attempt"]["step"] == step and sale(self.known[c["token"]]) == sale(gone) for c in cancels)
        return akin(gone["intent"], request["intent"]) or (
            asked and gone["intent"]["kind"] == request["intent"]["kind"]
        )

    def is_same(self, request, claim):
        first = self.asked.get(claim["token"])
        return first and all(first[field] == request[field] for field in ("request", "amount", "terms", "intent"))

    def on_claim(self, request, answer, told):
        promises = dict(
            UNRESOLVED="C8 C45 C46",
            CONFLICT="C33 C62 C80",
            DIFFERS="C36 C37",
            UNMET="C101",
            DRIFT="C48",
            OVER_BUDGET="C86 C131",
            KEPT="C59",
            UNDONE="C52",
            BUSY="C52",
            STALE="C55",
        )
        causes, earlier = self.causes(request), self.trip["ops"][self.at - 1]
        if (earlier["method"], earlier["role"]) == ("Claim", "dry") and len(self.after.having("CANCELLING")) == len(
            self.before.having("CANCELLING")
        ):
            self.need(
                "C38", gist(earlier["answer"]) == told, f"a claim was {told}, and its dry run {gist(earlier['answer'])}"
            )
        for c in self.after.having("CANCELLING"):
            if state(self.before.claims[c["token"]]) != "CANCELLING":
                self.reserves[c["token"]] = request["amount"]
        finding = earlier["request"].get("findings", [{}])[0]
        if finding.get("amount") == 0 and self.trip["ops"][self.at - 2]["request"] == request:
            self.need(
                "C59 C134",
                told in ("granted", "UNRESOLVED"),
                f"a replacement cancelled its base for no fee, and was then {told}",
            )
        if "code" in answer:
            self.need(
                "C35 " + promises.get(told, ""), causes.get(told, [False])[0], f"a claim was {told} with no cause"
            )
            return
        claim = answer["claim"]
        is_retry = number(request["attempt"], "epoch") > 1
        if is_retry and sale(claim) not in map(sale, self.after.having("CLAIMED", "COMMITTED")):
            self.misled.append(request["attempt"])
        self.counted[request["attempt"]["step"]] |= {sale(claim), sale(answer.get("amendedTo", claim))}
        if told == "granted":
            for reason, (_, rules_out) in causes.items():
                if reason in ("UNRESOLVED", "CONFLICT", "DIFFERS", "UNMET"):
                    self.need(promises[reason], not rules_out, f"a claim was granted, and not {reason}")
            self.need("C10 C86 C87", self.after.used <= max(LIMIT, self.before.used), "a grant passes its budget")
            self.need("C3 C39", claim["token"] not in self.asked and len(claim["token"]) == 20, "a token is reused")
            self.need("C1", claim["token"] in self.after.listed, "a grant was lost")
            self.asked[claim["token"]] = dict(request)
            if "needs" in request:
                self.bases[claim["token"]] = {sale(c) for c in answer["needs"]}
            elif request["terms"]["purpose"] == "PURPOSE_CHARGE":
                self.bases[claim["token"]] = {
                    sale(c) for c in self.before.having("COMMITTED") if c["intent"]["kind"] != "payment"
                }
        elif (
            not answer.get("differs")
            and (first := self.asked.get(claim["token"]))
            and request["terms"]["purpose"] != "PURPOSE_RELEASE"
        ):
            fields = (
                ("amount", "terms") if request["terms"]["purpose"] in FOLLOW_UPS else ("amount", "terms", "request")
            )
            self.need(
                "C36 C37 C88 C89",
                all(first[f] == request[f] for f in fields) or "needs" in first,
                "a claim was handed another call's effect",
            )

    def on_claimall(self, request, answer, told):
        for one, its in zip(request["claims"], answer.get("claims", ()), strict=False):
            self.on_claim(one, its, gist(its))
        self.need("C43", told == "ok" or self.before.gist == self.after.gist, "a refused group was granted in part")

    def on_commit(self, request, _, told):
        if request["token"] in {c["token"] for c in self.before.having("CLAIMED")}:
            self.need("C58", told == "ok", f"a commit was {told}")
            self.need(
                "C1", request["token"] not in {c["token"] for c in self.after.having("CLAIMED")}, "a commit was lost"
            )

    def on_fail(self, request, _, told):
        if told == "ok" and request["declined"]:
            self.need(
                "C40",
                request["token"] not in {c["token"] for c in self.after.holders},
                "a declined claim holds its slot",
            )

    def on_resolve(self, request, answer, told):
        claim, adopts = self.known[request["token"]], request["resolution"] == "RESOLUTION_ADOPT"
        self.counted[request["attempt"]["step"]].add(sale(claim))
        if told == "ok":
            self.need(
                "C44 C47",
                state(answer["claim"]) in ("COMPENSATED", "VOID", *["COMMITTED"] * adopts),
                "a claim is not as it was resolved",
            )
        elif told == "UNRESOLVED":
            self.need("C44", self.after.having("CLAIMED", *UNRESOLVED), "Resolve was UNRESOLVED with no cause")

    def on_finish(self, request, _, told):
        step, before = request["attempt"]["step"], self.before
        own = [c for c in before.holders if sale(c) in self.counted[step]]
        covered = all(map(before.covers, request["requires"]))
        causes = dict(
            ok=("C5 C29 C102", covered and not [c for c in before.having("CLAIMED", *UNRESOLVED) if c["step"] == step]),
            UNRESOLVED=("C29", before.having("CANCELLING") or [c for c in own if state(c) != "COMMITTED"]),
            UNMET=("C102", not covered or (self.gone and self.epochs[step] > 1)),
            DRIFT=("C48", own and self.epochs[step] > 1),
            UNFOUNDED=("C104", [c for c in before.holders if c.get("unfounded")]),
            UNDONE=("C51", self.counts_on_a_change(step)),
            STALE=(
                "C55",
                request["attempt"] in self.misled
                or self.counts_on_a_change(step)
                or [c for c in own if c.get("unfounded")],
            ),
        )
        self.need(*causes.get(told, ("C29", False)), f"Finish was {told}, which was not due")
        if told == "ok":
            self.fence(step)
            self.done[step] = {
                sale(c) for c in before.having("COMMITTED") if c["step"] == step and "held" not in c["part"]
            }

    def on_release(self, request, *_):
        self.fence(request["attempt"]["step"])

    def on_fenceattempt(self, request, *_):
        self.fence(step := request["attempt"]["step"])
        self.need(
            "C109",
            all("STEP_DIED" in ends(c) for c in self.after.having("COMMITTED") if c["step"] == step),
            "a dead step's effect is not listed",
        )

    def on_report(self, request, *_):
        was, now = self.before.claims.get(request["token"]), self.after.claims.get(request["token"], {})
        self.need(
            "C76",
            {c["token"] for c in self.after.having("COMMITTED")}
            <= {c["token"] for c in self.before.having("COMMITTED")},
            "a report committed a claim",
        )
        if was and state(was) == "IN_DOUBT" and request["outcome"] == "REPORT_CONFIRMED":
            self.need("C77", state(now) in ("FOUND", "CANCELLING"), "a confirmed doubt is not found")
        plain_booking = (
            was
            and was["part"]["purpose"] == "PURPOSE_BOOK"
            and "needs" not in self.asked.get(was["token"], {"needs": 0})
        )
        if (
            plain_booking
            and state(was) == "COMMITTED"
            and request["outcome"] == "REPORT_ENDED"
            and sale(was) not in self.trip["kept"]
        ):
            self.need("C77 C107", "LOST" in ends(now), "a booking that ended is not LOST")

    def on_settle(self, request, *_):
        finding = request["findings"][0]
        was, now = self.before.claims[finding["token"]], self.after.listed.get(finding["token"], {})
        if finding.get("manual"):
            self.need(
                "C106 C112",
                not ends(was) & ends(now) or state(was) == "FOUND",
                f"{finding['outcome']} leaves {state(was)} {ends(was) & ends(now)}",
            )
        else:
            self.need("C68 C70", now.get("state") != was["state"], "a finding moved nothing")

    def on_import(self, request, answer, told):
        step = request["step"] or "imported"
        due = (
            "CONFLICT"
            if self.before.within(request["intent"]) or step in self.done
            else "BUSY"
            if step in self.live
            else "ok"
        )
        self.need(
            "C121",
            told == due or (told == "CONFLICT" and "may be this very effect" in answer["message"]),
            f"an import was {told}, and not {due}",
        )
        if told == "ok":
            self.epochs[step] += 1
            self.counted[step].add(sale(answer["claim"]))

    def on_closetask(self, request, *_):
        self.closed = request
        self.need("C117", not self.after.having("CLAIMED"), "a closed task has a call under way")

    def at_the_end(self):
        trip, last = self.trip, Reading(self.trip["last"])
        self.need("C7 C68 C118", not last.having(*UNRESOLVED), "a claim was never resolved")
        paid = collections.Counter()
        for entry in last.entries:
            paid[entry["sale"]] += number(entry, "paid")
        doubted = {sale(c) for c in self.known.values() if c.get("disputed") or "CANCEL_UNPROVEN" in ends(c)}
        for token in (set(paid) | set(trip["books"])) - doubted:
            self.need(
                "C84 C85 C93 C95",
                paid[token] == trip["books"].get(token, 0),
                "the entries differ from the provider's books",
            )
        self.need(
            "C79 C86",
            last.used == sum(number(e, "paid") + number(e, "held") for e in last.entries),
            "the budget differs from the entries",
        )
        if self.closed["cancel"] and not last.having("DUPLICATE"):
            kept = [c for c in last.holders if sale(c) in trip["kept"]]
            for c in last.holders:
                self.need(
                    "C119",
                    c in kept or (kept and "needs" in self.asked.get(sale(c), {"needs": 0})),
                    "a close that cancels left an effect",
                )
            self.need(
                "C110",
                all("CANCEL_REFUSED" in ends(c) or c.get("writtenOff") for c in kept),
                "a kept effect is not listed",
            )
        if "restarted" in trip:
            self.need(
                "C1 C14 C15", Reading(trip["restarted"]).gist == last.gist, "a task differs after all nodes were killed"
            )
            self.need("C133 C139", trip["account"] == last.used, "an account differs from its task's budget")
            self.need(
                "O145", trip["feed"] == {e["id"]: e["paid"] for e in last.entries if "paid" in e}, "the feed differs"
            )
            self.need(
                "C106 O116",
                {t for t, c in last.listed.items() if ends(c)} <= set(trip["waiting"]) <= set(last.listed),
                "the waiting claims differ",
            )


def trips(folder, worker="*"):
    later = json.loads((folder / "later.json").read_text())
    for path in sorted(folder.glob(worker + ".jsonl.gz")):
        with gzip.open(path, "rt") as lines:
            for trip in map(json.loads, lines):
                yield trip | later.get(trip["id"], {}) | dict(outages=later["outages"])


def tell(trip):
    if "script" in trip:
        return print(*map(json.dumps, enumerate(trip["ops"])), sep="\n")

    def brief(c):
        words = c["token"][:4], c["step"], *slot(c["intent"])[:3], c["part"]["purpose"], c.get("amount", 0), state(c)
        return ":".join(map(str, (*words, *sorted(ends(c)))))

    shown = set()
    for at, op in enumerate(trip["ops"]):
        request = op["request"].get("findings", [op["request"]])[0]
        dull = (
            "task",
            "claim_id",
            "attempt_id",
            "provider",
            "budget",
            "accounts",
            "receipt",
            "chore_id",
            "lease_ms",
            "seq",
        )
        words = [str(list(v.values()) if isinstance(v, dict) else v) for k, v in request.items() if k not in dull]
        now = set(map(brief, Reading(op["after"]).claims.values()))
        print(
            at,
            op["role"],
            op["method"],
            *words,
            "->",
            op["answer"].get("message", gist(op["answer"]))[:200],
            *(f"\n    - {c}" for c in shown - now),
            *(f"\n    + {c}" for c in now - shown),
        )
        shown = now
    print("books:", trip["books"], "entries:", [(e["token"][:4], e.get("paid")) for e in trip["last"]["entries"]])


def doctor(folder):
    """Forges one answer in each task that has no complaint, and counts the forgeries that are caught."""
    forgeries = [
        ("Claim", "granted", reason)
        for reason in (
            "FENCED",
            "UNRESOLVED",
            "CONFLICT",
            "DIFFERS",
            "UNMET",
            "DRIFT",
            "OVER_BUDGET",
            "STALE",
            "UNDONE",
        )
    ]
    forgeries += [("Begin", "done", "BUSY"), ("Finish", "ok", "UNMET"), ("Commit", "ok", "CONFLICT")]
    tried, caught = collections.Counter(), collections.Counter()
    for trip, (method, was, reason) in zip(
        (trip for trip in trips(folder) if "twin" in trip), itertools.cycle(forgeries)
    ):
        ops = [op for op in trip["ops"] if (op["method"], op["role"], gist(op["answer"])) == (method, "", was)]
        if ops and not Judge(trip, collections.Counter()).run():
            op = random.Random(trip["task"]).choice(ops)
            op["answer"] = dict(code="failed_precondition", message=reason + ": forged")
            tried[method, reason] += 1
            caught[method, reason] += bool(Judge(trip, collections.Counter()).run(until=trip["ops"].index(op) + 1))
    print("forgeries caught:", {" ".join(key): f"{caught[key]} of {n}" for key, n in tried.items()})


def main(folder):
    counts, found = collections.Counter(), collections.defaultdict(list)
    for trip in trips(folder):
        counts["tasks"] += 1
        for promises, text, task, at in Judge(trip, counts).run()[:1]:  # Later ones may only follow from the first.
            found[f"{promises}: {text}"].append(f"{task}@{at}")
    print(dict(sorted(counts.items())))
    for text, places in sorted(found.items()):
        print(f"{len(places):5} {text}:", *sorted(places, key=lambda place: int(place.split("@")[1]))[:3])
    return int(bool(found))
