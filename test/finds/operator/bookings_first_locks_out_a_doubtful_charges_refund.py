"""O508, which is B214 again. A charge of 300 with on_loss="cancel" is under way at the backup. It then succeeds, 80 is
refunded, and the room is replaced by one of 450. The hotel is reconciled first, as the manual says. The bank's statement
must then be recorded whole, so that the next charge is 370. --control: the charge was committed before the backup."""

from lib.moves import CONTROL, Cluster, b64, main, stamp, terms

CHARGE = {"terms": terms("charge"), "needs": [{"intent": {"kind": "lodging"}}], "cancelOnLoss": True}


def story(lab):
    cluster, since = Cluster(lab, "a").init().shop(), stamp()
    room = cluster.step("trip", "hotel", "H-1", "book", 300)
    charge = cluster.claim(attempt := cluster.begin("trip", "pay"), "payment", "bank", **CHARGE)["claim"]["token"]
    cluster.back_up()
    cluster.call("Ledger/Commit", {"attempt": attempt, "token": charge, "receipt": b64('"ch_1"'), "finish": True})
    if CONTROL:
        cluster.back_up()
    refund = cluster.step("trip", "goodwill", "re_1", "refund", 80, {"key": "case-7"})
    cluster = cluster.lose_and_restore()
    header = "token,id,purpose,of,key,amount,currency,task,kind"
    statements = {
        "hotel": [f"{room},H-1,book,,,300,usd,,", ",C-1,cancel,H-1,,300,usd,,", ",H-2,book,,,450,usd,trip,lodging"],
        "bank": [f"{charge},ch_1,charge,,,300,usd,,", f"{refund},re_1,refund,ch_1,case-7,80,usd,,"],
    }
    for provider in "hotel", "bank", "bank":
        cluster.reconcile(provider, [header, *statements[provider]], "--since", since, "--apply")
    cluster.release()
    for chore in cluster.call("Ledger/PollChores", {"provider": "bank", "waitMs": 8000}).get("chores", []):
        print("the bank's worker is to give back", chore["claim"]["part"].get("paid"))
        finding = {"task": "trip", "token": chore["claim"]["token"], "choreId": chore["id"], "coversAmendments": True}
        cluster.call("Ledger/Settle", {"findings": [finding | {"outcome": "OUTCOME_CANCELLED"}]})
    grant = cluster.claim(cluster.begin("trip", "pay-again"), "payment", "bank", 450, **CHARGE)
    if (amount := int(grant["claim"]["part"]["amount"])) != 370:
        return f"no run can record the refund, and the next charge is {amount} and not 370"


main(story)
