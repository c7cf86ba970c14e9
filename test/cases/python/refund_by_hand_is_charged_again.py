"""A room of 300 is paid. Support refunds 80 in the bank's dashboard, and its webhook passes the new total on with `report`. The
guest then moves to a room of 350. `pay` is that of trips.md, priced as python-sdk.md says to honour refunds.
The control records the refund with the command `import --amends`, which takes an operator's key and has no Python form.
Right: 270 stays charged, or something is refused or listed."""

import intentledger as il

from kit import Shop, cli, control, name, outcome, play, refused, serving, show, verdict

ROOM, PRICES = il.Intent("lodging"), {"Harbour": 300, "Quay": 350}


def scenario(label, tell):
    inn, bank, trip = Shop(f"inn-{label}"), Shop(f"bank-{label}"), name(label)
    undo = lambda claim: [bank.undo(part.token) for part in [*claim.amended, claim]][-1]
    ledger = serving(inn.provider(), bank.provider(cancel=undo))

    @il.protect(
        provider=inn.name,
        intent=ROOM,
        amount=lambda hotel: PRICES[hotel],
        if_differs="keep_or_swap",
        name="book",
        currency="usd",
    )
    def book(grant, hotel):
        return inn.act(grant.token, hotel)

    price = lambda needs: il.total(needs) - needs.refunded

    @il.protect(
        provider=bank.name,
        intent=il.Intent("payment"),
        needs=[ROOM],
        amount=price,
        if_differs="replace",
        name="pay",
        net=True,
        purpose="charge",
        currency="usd",
    )
    def pay(grant):
        return bank.act(grant.token, "charge", grant.amount)

    ledger.run(trip, "book", lambda _: [book("Harbour"), pay()])
    charge = ledger.standing(trip).effects[-1]
    bank.act(charge.token, "refund by hand", -80)
    told = outcome(lambda: tell(ledger, trip, charge))
    noted, listed = ledger.standing(trip).totals["payment"], ledger.get_task(trip).open
    got = outcome(lambda: ledger.run(trip, "change-1", lambda _: [book("Quay"), pay()]))
    warned = refused(told) or refused(got) or listed or ledger.get_task(trip).open
    return (
        bank.cents(),
        bool(warned),
        f"after {label} the record said {noted}, then {bank.cents()} was charged, warned: {show(warned)}",
    )


def by_import(ledger, trip, charge):
    facts = "--task", trip, "--kind", "payment", "--provider", charge.provider, "--step", "refund-by-hand"
    return cli("import", *facts, "--amends", charge.token, "--amount", "220", "--receipt", '"refund"')


def main():
    cents, _, text = scenario("import", by_import)
    control(cents == 270, text)
    correction = il.Finding("exists", "charge", amount=220)
    runs = [
        scenario("report", lambda ledger, trip, charge: ledger.report(charge.token, "confirmed", amount=220)),
        scenario(
            "settle",
            lambda ledger, trip, charge: ledger.settle(trip, charge.token, correction, "refund", corrects=charge),
        ),
    ]
    verdict(runs[0][0] == 270 or runs[0][1], "; ".join(text for *_, text in runs))


play(main)
