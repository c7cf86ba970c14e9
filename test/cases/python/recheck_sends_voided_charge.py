"""A bank is searched by token. A charge never reaches it and is voided, and the retry pays. Within the day of rechecks, the
workers are redeployed with `checks.idempotent`, since the bank honours keys too. The Go SDK's never repeats a void claim.
Right: the ledger's check does not charge the card a second time, even if it then refunds that."""

import intentledger as il

from kit import Shop, control, name, outcome, play, serving, show, until, verdict

bank = Shop("bank")


def pay(ledger, trip, arrives):
    def call(grant):
        token = grant.token
        if not arrives:
            raise TimeoutError("no answer")
        return bank.once(token, trip, 300)

    charge = lambda a: (
        a.perform(
            il.Intent("payment"), call, provider=bank.name, request={"cents": 300}, purpose="charge", currency="usd"
        ).receipt
    )
    return outcome(lambda: ledger.run(name(trip), "pay", charge))


def main():
    old = serving(bank.provider(late_call_bound=1))
    told = pay(old, "trip", arrives=False), pay(old, "trip", arrives=True)
    control(bank.ever() == ["trip"], f"a lost request and its retry charged {bank.ever()}, and gave {show(told)}")
    old.close()

    new = serving(bank.keyed_provider())
    until(lambda: len(bank.ever()) > 1, 25)  # Rechecks come ever more seldom, from 1.3 s after the void.
    charges, cents = len(bank.ever()), bank.cents()
    got = pay(new, "next", arrives=False)
    control(got == "charged", f"the new check did not complete a call that was in doubt: {show(got)}")
    verdict(
        charges == 1,
        f"charged {charges} times for one payment, with {cents} standing; of the first, told {show(told[0])}",
    )


play(main)
