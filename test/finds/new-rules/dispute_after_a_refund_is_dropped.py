"""80 of a Stripe charge of 300 is refunded. A dispute over the whole charge is then lost.

Right: the ledger agrees with Stripe, or lists the sale. The control has no refund."""

from kit import CONTROL, Card, main


def scenario(rig):
    card = Card(rig)
    card.send("pay", "charge", 300, currency="usd", request={"payment_method": "pm_card_visa"})
    if not CONTROL:
        card.send("return", "refund", 80, key="return-1")
    card.bank.lose_dispute("pi_1")
    card.deliver()
    return card.mismatch()


main(scenario)
