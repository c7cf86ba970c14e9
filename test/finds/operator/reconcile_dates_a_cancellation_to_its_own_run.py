"""O520, which is B212 again. A bank cancels a charge for a fee in one period, and the worker dies before it tells the ledger. In the
next period, `reconcile --apply` records that from the first statement. The second statement must then match.
--control: the worker tells the ledger."""

import time

from lib.moves import CONTROL, Cluster, main, stamp


def story(lab):
    cluster, may = Cluster(lab, "a").init().shop(), stamp()
    cluster.step("trip", "pay", "ch_1", "charge", 300)
    cluster.call("Review/CloseTask", {"task": "trip", "cancel": True, "note": "the traveller is ill"})
    chore, at = cluster.call("Ledger/PollChores", {"provider": "bank", "waitMs": 8000})["chores"][0], stamp()
    if CONTROL:
        finding = {"task": "trip", "token": chore["claim"]["token"], "choreId": chore["id"]}
        cluster.call("Ledger/Settle", {"findings": [finding | {"outcome": "OUTCOME_CANCELLED", "amount": 30}]})
    time.sleep(1)
    june, header = stamp(), "id,purpose,of,amount,made-at"
    time.sleep(1)
    lines = [header, "ch_1,charge,,300,", f"re_1,cancel,ch_1,270,{at}"]
    if cluster.reconcile("bank", lines, "--since", may, "--until", june, "--apply").returncode:
        raise RuntimeError("the first statement was not applied")
    cluster.step("other", "pay", "ch_2", "charge", 100)
    if cluster.reconcile("bank", [header, "ch_2,charge,,100,"], "--since", june).returncode:
        return "the second period's true statement is said to lack the first period's cancellation"


main(story)
