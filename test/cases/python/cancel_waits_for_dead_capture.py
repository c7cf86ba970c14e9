"""A card is authorized. The worker that captures it is killed after the call. The order is then cancelled, so nobody retries the capture.
protocol.md: "the SDKs adopt FOUND claims that have held them up for long".
Right: within its default patience, the cancelling step gives the money back."""

import time

import intentledger as il

from kit import Shop, child, control, die, in_child, name, outcome, play, serving, show, verdict

bank, PAYMENT = Shop("bank"), il.Intent("payment")


@il.protect(provider=bank.name, intent=PAYMENT, amount=300, purpose="hold", currency="usd")
def authorize(grant, order):
    bank.act(grant.token, f"{order} held")
    return grant.token


@il.protect(provider=bank.name, intent=PAYMENT, amount=300, purpose="capture", of=lambda hold: hold)
def capture(grant, order, hold):
    receipt = bank.act(grant.token, f"{order} captured", 300)
    return die() if in_child() else receipt


def undo(claim):
    return [bank.undo(part.token) for part in [*claim.amended, claim]][-1]


def crash(order, hold):
    il.Ledger().run(name(order), "capture", lambda _: capture(order, hold))


def main():
    ledger = serving(bank.provider(cancel=undo))

    def scenario(order, take):
        task = name(order)
        take(order, ledger.run(task, "checkout", lambda _: authorize(order)))
        control(bank.cents() == 300, f"the capture took {bank.cents()}")
        began = time.monotonic()
        got = outcome(
            lambda: ledger.run(
                task, "cancel", lambda a: [a.cancel(e.token).state for e in ledger.standing(task).effects]
            )
        )
        listed = [claim.state for claim in ledger.get_task(task).open]
        return (
            bank.cents() == 0,
            f"{bank.cents()} stays taken; after {time.monotonic() - began:.0f} s {show(got)}; listed {listed}",
        )

    control(*scenario("plain", lambda order, hold: ledger.run(name(order), "capture", lambda _: capture(order, hold))))
    verdict(*scenario("killed", lambda order, hold: child(crash, order, hold).wait()))


play(main)
