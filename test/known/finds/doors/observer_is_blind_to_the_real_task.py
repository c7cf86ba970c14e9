"""Observe-only, a mixed fleet: a call that protection would stop is counted as `granted`, because the replay knows
nothing of the real task.

1. A protected worker pays and finishes the step. The job is delivered again, to a worker that still observes. It
charges a second time. 2. An observer closes a trip with `close_task`. A late job of that trip books a room. Both
calls go out, as they must. But neither is logged, or on the day's list. The manual admits only that protected
workers know nothing of observers.

Right: the verdicts are `finished` and `task_closed`. `--control` has the second worker protected, and shows what
protection does."""

from lib.rig import CONTROL, main, with_python

with_python()
import intentledger as il
from lib.pykit import fencing, shop, verdicts


def scenario(rig):
    rig.cluster()
    books, seller, counts = rig.shop(), fencing("seller"), {}
    buy = il.protect(provider=seller, intent=lambda kind: il.Intent(kind))(
        lambda grant, kind: shop("sell", key=grant.token, what=kind)
    )
    with il.Ledger() as protected, il.Ledger(observe_only=not CONTROL) as second:
        protected.set_provider(seller)
        protected.run("order-1", "pay", lambda _: buy("payment"))
        second.close_task("trip-2")
        for task, step, kind in (("order-1", "pay", "payment"), ("trip-2", "hotel", "lodging")):
            try:
                with second.begin(task, step):
                    buy(kind)
            except (il.Finished, il.TaskClosed) as refusal:
                counts["finished" if isinstance(refusal, il.Finished) else "task_closed"] = 1
        if not CONTROL:
            counts = verdicts(second, 2)
    seen = f"sold: {[sale['what'] for sale in books.sold()]}; the verdicts are {counts}"
    print(seen)
    return None if counts == {"finished": 1, "task_closed": 1} else seen


main(scenario)
