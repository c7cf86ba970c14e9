"""A trip has a flight in euros and a room in yen, each with a budget in its own currency. Amounts are also given in major units
by mistake, before a call and after one.
Right: each limit holds, a fraction in a claim is refused, and nothing is bought twice."""

from decimal import Decimal

import intentledger as il

from kit import Shop, control, name, outcome, play, refused, serving, show, verdict


def main():
    shop, trip = Shop("shop"), name("trip")
    ledger = serving(shop.provider())
    ledger.set_task(trip, budgets={"EUR": 50_000, "JPY": 40_000})

    def buy(kind, currency, amount, charged=None, who=""):
        def call(grant):
            receipt = shop.act(grant.token, kind + who)
            grant.charged = charged
            return receipt

        work = lambda a: (
            a.perform(
                il.Intent(kind, who), call, provider=shop.name, budget=currency, amount=amount, request=kind
            ).receipt
        )
        return outcome(lambda: ledger.run(trip, kind + who, work))

    told = [
        buy("flight", "EUR", 20_000),
        buy("lodging", "JPY", 30_000, who="-1"),
        buy("lodging", "EUR", 9_000, who="-2"),
    ]
    control(not any(map(refused, told)), f"the purchases gave {told}")
    wrong = [
        buy("dinner", "JPY", 500_000),
        buy("taxi", "EUR", 19.99),
        buy("tour", "EUR", Decimal("19.99")),
        buy("bus", "USD", 5),
    ]
    late = [buy("museum", "EUR", 1_000, charged=12.5) for _ in range(2)]
    right = all(map(refused, wrong)) and shop.standing() == [*told, "museum"] and not refused(late[1])
    verdict(
        right,
        f"refused: {[type(e).__name__ for e in wrong]}; a fraction after the call gave {[show(t) for t in late]}; bought {shop.standing()}; not judged: totals {ledger.standing(trip).totals}",
    )


play(main)
