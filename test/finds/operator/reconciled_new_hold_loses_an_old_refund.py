"""U503. O514 again, if the new trip is paid by a hold and its capture. The old trip had a refund of 80, and was cancelled.
The retry of the step that made the hold must cancel nothing. --control: the first trip had no refund."""

from lib.moves import CONTROL, Cluster, Refused, b64, main, stamp, terms

ROOM = [{"intent": {"kind": "lodging"}}]
HOLD = {"terms": terms("hold"), "needs": ROOM, "request": b64("card"), "ifDiffers": "IF_DIFFERS_REPLACE"}


def story(lab):
    cluster = Cluster(lab, "a").init().shop()
    cluster.step("trip", "hotel", "H-1", "book", 300)
    cluster.step("trip", "pay", "ch_1", "charge", 300, needs=ROOM)
    if not CONTROL:
        cluster.step("trip", "goodwill", "re_1", "refund", 80, {"key": "case-7"})
    cluster.back_up()
    since, paid = stamp(), cluster.paid("trip")
    cluster = cluster.lose_and_restore()
    header = "id,purpose,of,key,amount,currency,task,step,kind,needs,request"
    statements = {
        "hotel": ["C-1,cancel,H-1,,300,usd,trip,call-off,,,", "H-2,book,,,550,usd,trip,new-hotel,lodging,,suite"],
        "bank": [
            f"re_2,cancel,ch_1,,{paid},usd,trip,call-off,,,",
            "pi_2,hold,,,550,usd,trip,new-hold,payment,lodging,card",
            "ch_2,capture,pi_2,none,550,usd,trip,new-capture,payment,lodging,all",
        ],
    }
    for provider, lines in statements.items():
        if cluster.reconcile(provider, [header, *lines], "--since", since, "--apply").returncode:
            raise RuntimeError("the statement was not applied")
    cluster.release()
    print("listed:", cluster.listed("trip"))
    try:
        cluster.claim(cluster.begin("trip", "new-hold"), "payment", "bank", 550, **HOLD)
    except Refused as refusal:
        print(refusal)
    if cluster.call("Ledger/PollChores", {"provider": "bank", "waitMs": 6000}).get("chores"):
        return "reconcile exits with 0, and the retry has the sound payment of 550 given back"


main(story)
