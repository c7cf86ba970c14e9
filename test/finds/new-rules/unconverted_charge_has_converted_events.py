"""A Stripe charge states no purpose, and has its amount and the currency ISK in its request. Support refunds all of it.

Right: the ledger has 0 paid, or the charge is refused unsent. The control is in euros."""

from kit import CONTROL, Card, il, main


def scenario(rig):
    card = Card(rig)
    request = {"payment_method": "pm_card_visa", "amount": 4_000_000, "currency": "eur" if CONTROL else "isk"}
    try:
        card.send("pay", None, 4_000_000, request=request)
    except il.Invalid:
        return card.mismatch()
    card.bank.refund({"payment_intent": "pi_1"})
    card.deliver()
    return card.mismatch()


main(scenario)
