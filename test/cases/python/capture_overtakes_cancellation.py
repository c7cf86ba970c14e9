"""A card is authorized, and the customer cancels. That job's first try fails before it does anything. The nightly capture then runs,
and the cancellation is delivered again. python-sdk.md tells a worker to acknowledge a message on `Undone`.
Right: the money goes back, as it does if that first try never began. Or something is listed."""

import intentledger as il

from kit import Shop, control, name, outcome, play, serving, show, verdict

bank, PAYMENT = Shop("bank"), il.Intent("payment")


@il.protect(provider=bank.name, intent=PAYMENT, amount=300, purpose="hold", currency="usd")
def authorize(grant, order):
    bank.act(grant.token, f"{order} held")
    return grant.token


@il.protect(provider=bank.name, intent=PAYMENT, amount=300, purpose="capture", of=lambda hold: hold)
def capture(grant, order, hold):
    return bank.act(grant.token, f"{order} captured", 300)


def undo(claim):
    return [bank.undo(part.token) for part in [*claim.amended, claim]][-1]


def main():
    ledger = serving(bank.provider(cancel=undo))

    def fail(_):
        raise ConnectionError("the shop's database is busy")

    def scenario(order, failed_tries):
        task = name(order)
        hold = ledger.run(task, "checkout", lambda _: authorize(order))
        for _ in range(failed_tries):
            outcome(lambda: ledger.run(task, "cancel", fail))
        outcome(lambda: ledger.run(task, "capture", lambda _: capture(order, hold)))
        got = outcome(
            lambda: ledger.run(
                task, "cancel", lambda a: [a.cancel(e.token).state for e in ledger.standing(task).effects]
            )
        )
        listed = ledger.get_task(task).open
        return (
            bank.cents() == 0 or listed,
            f"{bank.cents()} stays taken; the cancellation got {show(got)}; listed {listed}",
        )

    control(*scenario("plain", 0))
    control("plain captured" in bank.ever(), "an ordinary capture took nothing")
    verdict(*scenario("retried", 1))


play(main)
