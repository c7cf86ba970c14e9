"""A gateway sends one charge twice, so the bank has two under one token, with two ids. The tool sees the second. A nightly job passes each line of the
bank's statement on with `report`, giving its id as the receipt, and its amount. In the control the two charges differ in their amounts.
Right: the line that the ledger does not know is refused or listed."""

import intentledger as il

from kit import Shop, control, name, outcome, play, refused, serving, verdict


def scenario(label, amounts):
    bank, order, statement = Shop(label), name(label), []
    ledger = serving(bank.provider())

    @il.protect(
        provider=bank.name, intent=il.Intent("payment"), amount=300, name="pay", purpose="charge", currency="usd"
    )
    def pay(grant):
        for n, cents in enumerate(amounts):
            statement.append((grant.token, bank.act(grant.token, f"charge-{n}", cents), cents))
        return statement[-1][1]

    ledger.run(order, "pay", lambda _: pay())
    told = [
        outcome(lambda: ledger.report(token, "confirmed", receipt=id, amount=cents)) for token, id, cents in statement
    ]
    noticed = any(map(refused, told)) or bool(ledger.get_task(order).open)
    return (
        noticed,
        f"the bank took {bank.cents()}, the ledger says {ledger.standing(order).totals}; refused or listed: {noticed}",
    )


def main():
    noticed, text = scenario("single", [300])
    control(not noticed, text)
    control(*scenario("unequal", [310, 300]))
    verdict(*scenario("equal", [300, 300]))


play(main)
