"""A charge of 300 gets six additions of 100. Each is a payment of its own at the bank, and its receipt has an invoice of
400 kB. A step cancels the sale. The cancel function refunds every part that has a receipt.

Right: nothing stays paid, or the sale is listed. In the control the invoices have 400 bytes."""

from kit import CONTROL, il, main


def scenario(rig):
    ledger, paid = il.Ledger(), {}

    def send(grant):
        paid[name := f"P{len(paid)}"] = grant.amount
        return {"id": name, "token": grant.token, "invoice": "x" * (400 if CONTROL else 400_000)}

    def cancel(claim):
        for part in [*claim.amended, claim]:
            if part.receipt:
                paid[part.receipt["id"]] = 0
        return il.Finding("cancelled")

    def pay(step, purpose, amount, **options):
        options |= {"provider": "invoices", "purpose": purpose, "amount": amount, "currency": "usd", "request": step}
        return ledger.run("trip", step, lambda attempt: attempt.perform(il.Intent("payment"), send, **options).token)

    provider = il.Provider("invoices", check=il.checks.fencing(lambda claim: None), cancel=cancel)
    ledger.set_provider(provider)
    ledger.serve(provider)
    token = pay("pay", "charge", 300)
    for n in range(6):
        token = pay(f"add-{n}", "add", 100, key=str(n))
    try:
        ledger.run("trip", "cancel", lambda attempt: attempt.cancel(token) and None, patience=10)
    except il.LedgerError as error:
        return f"the cancel ended in {error!r}, with {sum(paid.values())} paid"
    if any(paid.values()) and not rig.listed("trip"):
        recorded = sum(entry.paid for entry in ledger.entries("trip"))
        return f"the bank has {sum(paid.values())}, the ledger has {recorded}, and nothing is listed"


main(scenario)
