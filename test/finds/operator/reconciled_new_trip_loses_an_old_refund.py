"""O514. A trip of 300 has had a refund of 80. After the backup it is cancelled, and a new room of 550 is booked and charged.
Both statements are reconciled. The retry of the paying step must be handed that charge of 550, and cancel nothing.
--control: the first trip had no refund."""

from lib.moves import CONTROL, Cluster, Refused, b64, main, stamp, terms

ROOM = [{"intent": {"kind": "lodging"}}]
PAY = {"terms": terms("charge"), "needs": ROOM, "request": b64("card"), "ifDiffers": "IF_DIFFERS_REPLACE"}


def story(lab):
    cluster = Cluster(lab, "a").init().shop()
    cluster.step("trip", "hotel", "H-1", "book", 300)
    cluster.step("trip", "pay", "ch_1", "charge", 300, needs=ROOM)
    if not CONTROL:
        cluster.step("trip", "goodwill", "re_1", "refund", 80, {"key": "case-7"})
    cluster.back_up()
    since, paid = stamp(), cluster.paid("trip")
    cluster = cluster.lose_and_restore()
    header = "id,purpose,of,amount,currency,task,step,kind,needs,request"
    statements = {
        "hotel": ["C-1,cancel,H-1,300,usd,trip,call-off,,,", "H-2,book,,550,usd,trip,new-hotel,lodging,,suite"],
        "bank": [
            f"re_2,cancel,ch_1,{paid},usd,trip,call-off,,,",
            "ch_2,charge,,550,usd,trip,new-pay,payment,lodging,card",
        ],
    }
    for provider, lines in statements.items():
        if cluster.reconcile(provider, [header, *lines], "--since", since, "--apply").returncode:
            raise RuntimeError("the statement was not applied")
    cluster.release()
    print("listed:", cluster.listed("trip"))
    attempt = cluster.begin("trip", "new-pay")
    try:
        cluster.claim(attempt, "payment", "bank", 550, **PAY)
    except Refused as refusal:
        print(refusal)
    for chore in cluster.call("Ledger/PollChores", {"provider": "bank", "waitMs": 6000}).get("chores", []):
        finding = {"task": "trip", "token": chore["claim"]["token"], "choreId": chore["id"]}
        cluster.call("Ledger/Settle", {"findings": [finding | {"outcome": "OUTCOME_CANCELLED"}]})
        amount = cluster.claim(attempt, "payment", "bank", 550, **PAY)["claim"]["part"]["amount"]
        return f"reconcile exits with 0, and the retry cancels the sound charge of 550 and is granted one of {amount}"


main(story)
