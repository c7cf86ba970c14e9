"""Python: a batch pays Ann and Bob at an idempotent bank with `keys_per_item`. The call sends Ann's payout, and
answers `Declined` for Bob, whose account is frozen, without sending his. Ann's receipt holds a `set`, which cannot
be stored.

Right: Bob is not paid, since a declined call frees its slot, and a batch has a result for each item. The control's
receipt has a list."""

import time

from lib.pysdk import rig

rig.with_sdk()
import intentledger as il

paid = {}


def repeat(claim):
    paid.setdefault(claim.token, claim.request["to"])
    return "paid"


bank = il.Provider("bank", check=il.checks.idempotent(repeat, key_life=86400), keys_per_item=True)


def pay(grants):
    paid[grants[0].token] = "ann"
    return [{"flags": ["instant"] if rig.CONTROL else {"instant"}}, il.Declined("the account is frozen")]


def scenario():
    with rig.Cluster() as cluster:
        ledger = il.Ledger()
        ledger.set_provider(bank)
        ledger.serve(bank)

        def payroll(attempt):
            items = [il.Item(il.Intent("payout", who), request={"to": who}, amount=500) for who in ("ann", "bob")]
            return [type(result).__name__ for result in attempt.perform_all(items, pay, provider=bank)]

        try:
            told = ledger.run("payroll", "pay", payroll, patience=15)
        except il.LedgerError as error:
            told = repr(error)
        time.sleep(3)
        rig.need("ann" in paid.values(), f"the batch was not called: {told}")
        print(f"the batch ended with {told}; claims listed: {len(cluster.listed())}")
    if "bob" in paid.values():
        return f"the bank has paid {sorted(paid.values())}, though the call declined Bob's payout"


rig.main(scenario)
