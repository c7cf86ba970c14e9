"""Short words for a trip's calls, and a judge of the shop's books."""

import time
from types import SimpleNamespace
from rig import *
# ruff: noqa: F403, F405

PAY, ROOMS, FLIGHT = il.Intent("payment"), il.Intent("lodging"), il.Intent("flight")
ANN, BOB, CY = (il.Intent("lodging", who) for who in ("ann", "bob", "cy"))


class Trip:
    def __init__(self, ledger, shop):
        self.ledger, self.shop, self.task, self.said, self.make = ledger, shop, fresh(), [], shop.make

    def step(self, name, *calls, **options):
        def work(_):
            for call in calls:
                call()

        answer = told(self.ledger.run, self.task, name, work, **{"patience": 4, **options})
        self.said.append(f"{name}:{type(answer).__name__ if refused(answer) else 'done'}")
        if refused(answer) and "-v" in sys.argv:
            self.said.append(str(answer)[:260])
        return answer

    def dies(self, name, *calls):
        def work():
            with il.Ledger() as own:
                own.run(self.task, name, lambda _: [call() for call in (*calls, die)], **LEASE)

        killed(work)
        self.said.append(f"{name}:killed")

    def book(self, room, price, how="keep_or_swap", **o):
        return lambda: self.make(room, "book", price, f"{room.subject or room.kind}@{price}", if_differs=how, **o)

    def pay(self, purpose, amount, *needs, slot=PAY, **o):
        return lambda: self.make(slot, purpose, amount, **({"needs": list(needs)} if needs else {}), **o)

    def effect(self, intent):
        return next(e for e in self.ledger.standing(self.task).effects if e.intent == intent)

    def cancel(self, intent, **o):
        return lambda: il.Attempt.current().cancel(self.effect(intent).token, **o)

    def end(self, wait=0.3):
        time.sleep(wait)
        cost, paid = self.shop.balance(self.task)
        return SimpleNamespace(
            cost=cost,
            paid=paid,
            listed=[
                (k, [str(e) for e in v] if not isinstance(v, str) else v) for k, v in listed(self.ledger, self.task)
            ],
            said=self.said,
        )


def tell(ledger, stories, is_wrong):
    shop, wrong = Shop().serve(ledger), []
    only = [a for a in sys.argv[1:] if not a.startswith("-")]
    for story in stories:
        if only and not any(story.__name__.startswith(o) for o in only):
            continue
        t = Trip(ledger, shop)
        try:
            story(t)
        except Exception as error:
            if is_wrong:
                raise
            t.said.append(f"!!{error!r}"[:300])
        e = t.end()
        print(f"{story.__name__}: cost {e.cost} paid {e.paid} listed {e.listed} {' '.join(e.said)}", flush=True)
        if is_wrong and is_wrong(e):
            wrong.append(story.__name__)
    return wrong, wrong


def meanwhile(t, *step, **options):
    """A call that runs another step from its start to its end."""

    def run():
        thread = threading.Thread(target=lambda: t.step(*step, **options))
        thread.start(), thread.join()

    return run


def priced_by_provider(t, purpose, asked, actual, *needs, **options):
    def send(grant):
        grant.charged = actual
        return t.shop.sell(
            SimpleNamespace(token=grant.token, sale=grant.sale, purpose=grant.purpose, amount=actual, part=grant.part),
            purpose,
        )

    return lambda: il.Attempt.current().perform(
        PAY, send, provider=t.shop.provider, purpose=purpose, amount=asked, needs=list(needs), **options
    )


def paid_room(t, amount=300):
    t.step("book", t.book(ANN, 300), t.pay("charge", amount, ROOMS))


def silently_wrong(e):
    return e.cost != e.paid and not e.listed and e.said[-1].endswith(":done")


def troubled(e):
    """For a right program: it is listed, or its last step is refused."""
    return bool(e.listed) or not e.said[-1].endswith(":done")


def catching(error, call):
    def run():
        with contextlib.suppress(error):
            call()

    return run


def plain(t, intent, what, declined=False):
    """A call with no amount, which keeps what an earlier attempt chose."""

    def send(grant):
        if declined:
            raise il.Declined("no")
        return t.shop.sell(grant, what)

    return lambda: il.Attempt.current().perform(intent, send, provider=t.shop.provider, request=what, if_differs="keep")
