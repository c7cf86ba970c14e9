"""One call carries five payouts, and three are accepted. The reply arrives, or the worker dies first. The batch is resent.
Right: only the other two are sent again, so each seller is paid once."""

import intentledger as il

from kit import Shop, child, control, die, name, outcome, play, serving, show, together, verdict

SELLERS = [f"seller-{n}" for n in range(5)]


def pay_all(ledger, label, accepts, then=lambda: None):
    bank = Shop(label)

    def call(grants):
        answers = [bank.act(g.token, g.request, 100) if g.request in accepts else il.Declined("busy") for g in grants]
        then()
        return answers

    def work(attempt):
        items = [il.Item(il.Intent("payout", seller), request=seller) for seller in SELLERS]
        return [result.receipt for result in attempt.perform_all(items, call, provider=bank.name)]

    return outcome(lambda: ledger.run(name(label), "payouts", work))


def crash():
    pay_all(il.Ledger(), "killed", SELLERS[::2], die)


def scenario(label):
    ledger = serving(Shop(label).provider())
    if label == "killed":
        child(crash).wait()
    else:
        pay_all(ledger, label, SELLERS[::2] if label == "answered" else SELLERS)
    return pay_all(ledger, label, SELLERS), sorted(Shop(label).standing())


def main():
    plain, answered, killed = together(scenario, ("plain", "answered", "killed"))
    control(plain == (SELLERS, SELLERS), f"a batch that works gave {show(plain)}")
    verdict(
        answered == killed == plain,
        f"paid {len(answered[1])} after a reply, and {len(killed[1])} after a crash; told {show(killed[0])}",
    )


play(main)
