"""A customer asks for the refund of one returned item, 80 of 300, in two conversations. The task is the order, and each request has
a step of its own, as frameworks.md asks. naming.md has two forms of a refund: an intent with the return's id, and a follow-up
of the payment, with that id as its key. Both conversations call the tool with equal arguments.
Right: 220 stays charged in both forms, or the second conversation is refused."""

import intentledger as il

from kit import Shop, control, name, outcome, play, serving, show, verdict

PAYMENT = il.Intent("payment")


def scenario(label, as_follow_up):
    bank, order = Shop(label), name(label)
    ledger = serving(bank.provider())

    def payment():
        return next(effect for effect in ledger.standing(order).effects if effect.intent.kind == "payment")

    def refund(grant, return_id, cents):
        return bank.act(grant.token, f"refund of {return_id}", -cents)

    if as_follow_up:
        form = dict(
            intent=PAYMENT,
            purpose="refund",
            of=lambda: payment().token,
            key=lambda return_id: return_id,
            amount=lambda cents: cents,
        )
    else:
        form = dict(intent=lambda return_id: il.Intent("refund", return_id), amount=lambda cents: cents)
    refund = il.protect(provider=bank.name, name="refund", **form)(refund)
    pay = il.protect(provider=bank.name, intent=PAYMENT, name="pay", amount=300, purpose="charge", currency="usd")(
        lambda grant: bank.act(grant.token, "charge", 300)
    )
    ledger.run(order, "pay", lambda _: pay())
    told = [outcome(lambda: ledger.run(order, f"request-{n}", lambda _: refund("return-1", 80))) for n in (1, 2)]
    return bank.cents(), told, ledger.get_task(order).open


def main():
    cents, told, _ = scenario("by-intent", False)
    control(cents == 220, f"with an intent for the return, {cents} stays charged")
    cents, told, listed = scenario("by-follow-up", True)
    verdict(cents == 220, f"as a follow-up, {cents} stays charged; told {[show(got) for got in told]}; listed {listed}")


play(main)
