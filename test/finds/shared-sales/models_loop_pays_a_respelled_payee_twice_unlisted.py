"""A payroll with `in_loop` pays "Rene Roy" 100, and is killed. The retry's model asks for "René Roy" and Bob, and ends its work.
limits.md says that such an item is made twice, and that this is listed. Plain code is run too, and is listed.

Right: he is paid once, or the task is listed. In the control the retry spells the name as before."""

import asyncio
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from rig import CONTROL, LEASE, Shop, die, fresh, il, killed, listed, main, told

from intentledger.turns import converse, keep_effect

PAYEES = ["Rene Roy" if CONTROL else "René Roy", "Bob"]


def scenario(ledger):
    bank = Shop().serve(ledger)
    terms = {"purpose": "charge", "currency": "usd", "amount": 100, "in_loop": True, "name": "pay_out"}

    @il.protect(provider=bank.provider, intent=lambda payee: il.Intent("payout", payee), **terms)
    def pay_out(grant, payee):
        return bank.sell(grant, payee)

    async def model(task, payees, then=lambda: None):
        async def work(talk):
            await talk.turn([{"id": payee, "name": "pay_out", "args": {"payee": payee}} for payee in payees])
            then()

        async with il.AsyncLedger() as own:
            options = {"tools": [pay_out, keep_effect], "requires": [il.Intent("payout")], **LEASE}
            await converse(own, work, task=task, step="pay", **options)

    def plain(task, payees, then=lambda: None):
        ledger.run(task, "pay", lambda _: [*map(pay_out, payees), then()], **LEASE)

    wrong = []
    for name, run in ("plain code", plain), ("model", lambda *args: asyncio.run(model(*args))):
        task = fresh()
        killed(lambda: run(task, ["Rene Roy"], die))
        answer = told(run, task, PAYEES)
        print(
            f"{name}: {str(answer or 'done')[:5]}; the bank has {bank.standing(task)}; listed: {listed(ledger, task)}"
        )
        if sum("Roy" in payee for payee, _ in bank.standing(task)) > 1 and not listed(ledger, task):
            wrong.append(name)
    return wrong, f"paid twice, and not listed: {wrong}"


main(scenario)
