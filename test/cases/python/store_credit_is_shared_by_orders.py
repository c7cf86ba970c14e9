"""Five orders of one customer each take 60 from a store credit of 100, at once. The credit is an account.
The order that got the credit is then closed with `cancel`.
Right: at most 100 is taken. After the close the credit is back, or something is listed."""

import time

import intentledger as il

from kit import Shop, control, name, play, refused, serving, together, until, verdict

wallet, depot, CREDIT = Shop("wallet"), Shop("depot"), name("credit-7")


@il.protect(
    provider=wallet.name,
    intent=lambda order: il.Intent("redemption", order),
    accounts=[CREDIT],
    amount=60,
    purpose="charge",
    currency="usd",
)
def redeem(grant, order):
    return wallet.act(grant.token, order, grant.amount)


@il.protect(provider=depot.name, intent=il.Intent("goods"), amount=60)
def reserve(grant, order):
    return depot.act(grant.token, order)


def main():
    ledger = serving(wallet.provider(), depot.provider())
    ledger.set_account(CREDIT, limit=100, currency="usd")

    def checkout(order):
        def work(_):
            redeem(order)
            return reserve(order)

        return ledger.run(name(order), "checkout", work)

    served = [got for got in together(checkout, [f"order-{n}" for n in range(5)]) if not refused(got)]
    control(wallet.cents() == 60 and served == depot.standing(), f"{wallet.cents()} of 100 was taken, for {served}")
    ledger.close_task(name(served[0]), cancel=True, note="the customer withdrew")
    control(until(lambda: not depot.standing()), "the close did not release the goods")
    time.sleep(3)
    listed = ledger.get_task(name(served[0])).open
    verdict(
        wallet.cents() == 0 or listed,
        f"the limit held; after the close {wallet.cents()} stays taken for no goods; listed {listed}",
    )


play(main)
