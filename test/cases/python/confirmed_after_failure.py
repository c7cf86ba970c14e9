"""A pending payment is reported as failed, and the customer pays again. Then the first succeeds after all. That is reported
too, and the provider's search shows it.
Right: one charge stands, or somebody is told: the report is refused, or the claim is listed for a person."""

import intentledger as il

from kit import Shop, cli, control, name, outcome, play, refused, serving, show, until, verdict


def scenario(label, declined_at_once):
    bank, order, tokens = Shop(label), name(label), []
    ledger = serving(bank.provider())

    @il.protect(
        provider=bank.name, intent=il.Intent("payment"), amount=5000, name="pay", purpose="charge", currency="usd"
    )
    def pay(grant):
        tokens.append(grant.token)
        if len(tokens) > 1:
            return bank.act(grant.token, "second", 5000)
        if declined_at_once:
            raise il.Declined("refused")
        return il.Pending("accepted")

    outcome(lambda: ledger.run(order, "pay", lambda _: bool(pay())))
    if not declined_at_once:
        ledger.report(tokens[0], "ended")
    ledger.run(order, "pay/again", lambda _: pay())

    bank.act(tokens[0], "first", 5000)
    told = outcome(lambda: ledger.report(tokens[0], "confirmed", receipt="first"))
    listed = lambda: tokens[0] in cli("claims", "--provider", bank.name)[1]
    until(lambda: bank.cents() == 5000 or refused(told) or listed(), 20)
    return bank.cents(), refused(told) or listed(), told


def main():
    cents, _, told = scenario("declined", declined_at_once=True)
    control(cents == 5000, f"a late success after a decline left {cents} cents charged")

    cents, flagged, told = scenario("ended", declined_at_once=False)
    verdict(
        cents == 5000 or flagged,
        f"{cents} cents are charged for an order of 5000; anyone told: {flagged}; the report gave {show(told)}",
    )


play(main)
