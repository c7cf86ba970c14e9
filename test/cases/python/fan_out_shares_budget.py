"""Twelve sub-agents each buy for 300 from one budget of 1,000, at once. Two others were killed just after their purchases.
Right: at most 1,000 is spent at the provider, and the room that there is gets used."""

import intentledger as il

from kit import Shop, child, control, die, name, play, refused, serving, together, verdict

shop = Shop("shop")


def buy(ledger, n, then=lambda: None):
    def call(grant):
        receipt = shop.act(grant.token, f"item-{n}", 300)
        then()
        return receipt

    work = lambda a: (
        a.perform(
            il.Intent("item", f"line-{n}"), call, provider=shop.name, budget="all", amount=300, request=f"item-{n}"
        ).receipt
    )
    return ledger.run(name("order"), f"buy/{n}", work)


def crash(n):
    buy(il.Ledger(), n, die)


def main():
    ledger = serving(shop.provider())
    ledger.set_task(name("order"), budgets={"all": 1000})
    for worker in [child(crash, n) for n in (0, 1)]:
        worker.wait()
    control(shop.cents() == 600, f"the first two spent {shop.cents()}")
    told = together(lambda n: buy(ledger, n), range(14))
    served = sorted(got for got in told if not refused(got))
    refusals = {type(got).__name__ for got in told if refused(got)}
    verdict(
        shop.cents() == 900 and served == sorted(shop.standing()),
        f"{shop.cents()} of 1000 spent; {len(served)} served; the rest {refusals}",
    )


play(main)
