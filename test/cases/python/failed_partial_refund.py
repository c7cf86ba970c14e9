"""80 of a charge of 300 is refunded. The refund later fails at the bank, and the webhook
reports it. The refund's job runs again, and support then asks for the same refund in a new step.
Right: no run reports the refund as made while the customer does not have it."""

import intentledger as il

from kit import Shop, control, name, outcome, play, refused, serving, verdict


def scenario(label, fails):
    bank, order = Shop(label), name(label)
    ledger = serving(bank.provider())

    def charge(step, cents, of=None):
        def call(grant):
            return bank.act(grant.token, step, -cents if of else cents)

        terms = (
            dict(purpose="refund", key="return-1", of=of)
            if of
            else dict(purpose="charge", currency="usd", request="card")
        )
        work = lambda a: a.perform(il.Intent("payment"), call, provider=bank.name, amount=cents, **terms).token
        return outcome(lambda: ledger.run(order, step, work))

    paid = charge("pay", 300)
    refund = charge("return-1", 80, paid)
    if fails:
        bank.undo(refund)
        ledger.report(refund, "ended")
    runs = {}
    for label, step, base in (
        ("the job", "return-1", paid),
        ("a new step", "again-1", paid),
        ("one on the refund", "again-2", refund),
    ):
        runs[label] = (charge(step, 80, base), bank.cents())
    return runs, bool(ledger.get_task(order).open)


def main():
    runs, _ = scenario("plain", fails=False)
    control(
        not refused(runs["the job"][0]) and {cents for _, cents in runs.values()} == {220},
        f"a refund that works gave {runs}",
    )

    runs, listed = scenario("fails", fails=True)
    untrue = [f"{label} ({cents})" for label, (told, cents) in runs.items() if cents != 220 and not refused(told)]
    verdict(
        not untrue,
        f"told that the refund was made, with the full amount still charged: {untrue}; listed for a person: {listed}",
    )


play(main)
