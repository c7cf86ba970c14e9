"""Observe-only, a mixed fleet: an observer's change of a budget is dropped, and a protected worker spends past it.

A planner sets a trip's budget to 1,000, and a second later lowers it to 400 with the version that it was given. That
is the documented way. An observer is given version 0, so its change goes out in the background as a first setting,
and is refused there. The call returns as usual. The payment agent has already switched to protection. It charges
900.

Right: the change lands, or its caller gets an error. The charge is refused as over budget. `--control`: the planner
is protected too."""

from lib.rig import CONTROL, main, with_python

with_python()
import time

import intentledger as il
from lib.pykit import fencing, shop
import contextlib


def plan_in_python(task):
    with il.Ledger(observe_only=not CONTROL) as planner:
        version = planner.set_task(task, budgets={"travel": 1000})
        time.sleep(1)
        try:
            planner.set_task(task, budgets={"travel": 400}, version=version)
        except il.LedgerError as error:
            return {"error": repr(error)}
    return {}


def scenario(rig):
    rig.cluster()
    books, card, wrong, mode = rig.shop(), fencing("card"), [], "protected" if CONTROL else "observed"
    planners = {
        "python": plan_in_python,
        "typescript": lambda task: rig.ts("budget", mode, task),
        "go": lambda task: rig.go("budget", mode, task),
    }
    with il.Ledger() as payer:
        payer.set_provider(card)
        for sdk, plan in planners.items():
            task = f"trip-{sdk}"
            error = plan(task).get("error")
            with contextlib.suppress(il.OverBudget):
                payer.run(
                    task,
                    "pay",
                    lambda a: (
                        a.perform(
                            il.Intent("payment"),
                            lambda g: shop("sell", key=g.token, job=task),
                            provider=card,
                            budget="travel",
                            amount=900,
                        ).receipt
                    ),
                )
            limit, charges = payer.get_task(task).budgets["travel"].limit, len(books.sold(job=task))
            print(f"{sdk}: the planner's error: {error}; the limit is {limit}; charges of 900: {charges}")
            if charges and not error:
                wrong.append(sdk)
    return wrong and f"900 was charged after the budget was lowered to 400, in {wrong}"


main(scenario)
