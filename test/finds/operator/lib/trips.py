"""The rig of the folder `restore`, with pending calls, moved stays, `made-at`, and a hook in a provider's cancellation."""

import contextlib
import importlib.util
import json
from pathlib import Path

spec = importlib.util.spec_from_file_location("restore_rig", Path(__file__).resolve().parents[2] / "restore/lib/rig.py")
rig = importlib.util.module_from_spec(spec)
spec.loader.exec_module(rig)
CONTROL, check, main, tool = rig.CONTROL, rig.check, rig.main, rig.tool


class Shop(rig.Shop):
    COLUMNS = (*rig.Shop.COLUMNS, "made-at", "releases-rest", "replaces")
    before_cancel = None
    newest_first = False

    def add(self, **line):
        line = super().add(**line)
        line["made-at"] = rig.stamp(line["at"])
        return line

    def call(self, attempt, intent, before=None, pending=False, **options):
        def send(grant):
            token = grant.token
            before and before()
            shared = dict(task=attempt.task, step=attempt.step, kind=intent.kind, subject=intent.subject)
            line = self.add(token=token, amount=grant.amount, purpose=grant.purpose, **shared)
            line["needs"] = " + ".join(need.kind for need in options.get("needs", ()))
            if intent.span:
                line["from"], line["to"] = intent.span
            if grant.purpose in ("capture", "release", "add", "refund"):
                line.update(of=grant.sale_receipt, key=grant.key or "none")
            else:
                line["request"] = json.dumps(options["request"])
            if options.get("releases_rest") and grant.purpose == "capture":
                self.add(purpose="release", of=line["of"], key="none", amount="", **shared)
            elif options.get("releases_rest"):
                line["releases-rest"] = "yes"
            if pending:
                line["status"] = "pending"
                return self.il.Pending(line["id"])
            return line["id"]

        return attempt.perform(intent, send, provider=self.provider, currency="usd", **options)

    def find_or_bar(self, claim):
        receipt = super().find_or_bar(claim)
        status = receipt and self.by_token[claim.token]["status"]
        return {"pending": self.il.Pending(receipt), "failed": self.il.Finding("ended")}.get(status, receipt)

    def cancel(self, claim):
        hook, self.before_cancel = self.before_cancel, None
        hook and hook()
        return super().cancel(claim)

    def statement(self, *args, **how):
        lines, self.lines = self.lines, self.lines[:: -1 if self.newest_first else 1]
        try:
            return super().statement(*args, **how)
        finally:
            self.lines = lines


rig.Shop = Shop


class Trip(rig.Firm):
    """The one task `trip`, and the usual calls of its steps."""

    def __init__(self, binary):
        super().__init__(binary)
        self.room, self.payment = self.il.Intent("lodging"), self.il.Intent("payment")

    def book(self, attempt, price, nights=None, if_differs="keep_or_swap", **more):
        room = self.il.Intent("lodging", span=nights)
        more |= {"amount": price, "request": f"room-{price}", "if_differs": if_differs}
        return self.hotel.call(attempt, room, purpose="book", **more)

    def charge(self, attempt, **more):
        more |= {"needs": [self.room], "amount": self.il.total, "request": "card", "if_differs": "replace"}
        return self.bank.call(attempt, self.payment, purpose="charge", **more)

    def hold(self, attempt, amount=900):
        return self.bank.call(
            attempt, self.payment, purpose="hold", amount=amount, request="hold", if_differs="replace"
        )

    def capture(self, attempt, **more):
        more = {"needs": [self.room], "amount": self.il.total} | more
        return self.bank.call(attempt, self.payment, purpose="capture", **more)

    def let_go(self, attempt):
        return self.bank.call(attempt, self.payment, purpose="release")

    def refund(self, attempt, key, amount, **more):
        return self.bank.call(attempt, self.payment, purpose="refund", key=key, amount=amount, **more)

    def step(self, name, work):
        check(not self.run("trip", name, work), f"{name} was refused")

    def unfinished(self, name, work):
        """The work is done, and its worker's attempt ends with no Finish."""

        def interrupted(attempt):
            work(attempt)
            raise InterruptedError

        with contextlib.suppress(InterruptedError):
            check(not self.run("trip", name, interrupted), f"{name} was refused")

    def recover(self, **how):
        """Loses the cluster and follows the manual. It runs a reconcile again if that leaves differences, and returns the worst exit code."""
        self.lose_and_restore()
        codes = [self.reconcile(s, **how)[0] and self.reconcile(s, **how)[0] for s in (self.hotel, self.bank)]
        self.release()
        return max(codes)

    def retry(self, name, work):
        """The last refusal of three deliveries, or None once one has finished."""
        for _ in range(3):
            if not (refusal := self.run("trip", name, work)):
                return None
        return refusal

    def listed(self):
        return [end for claim in self.ledger.get_task("trip").open for end in claim.loose_ends]
