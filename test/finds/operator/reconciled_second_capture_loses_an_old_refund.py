"""O609. U503 again, if the new trip's hold has two captures, of 500 and 50, so that the last is less than the old trip's refund of 80.
The retry of the step that made the hold must cancel nothing. --control: the captures are of 400 and 150."""

from lib.moves import CONTROL, Cluster, Refused, b64, main, stamp, terms

ROOM = [{"intent": {"kind": "lodging"}}]
HOLD = {"terms": terms("hold"), "needs": ROOM, "request": b64("card"), "ifDiffers": "IF_DIFFERS_REPLACE"}
LAST = 150 if CONTROL else 50


def story(lab):
    cluster = Cluster(lab, "a").init().shop()
    cluster.step("trip", "hotel", "H-1", "book", 300)
    cluster.step("trip", "pay", "ch_1", "charge", 300, needs=ROOM)
    cluster.step("trip", "goodwill", "re_1", "refund", 80, {"key": "case-7"})
    cluster.back_up()
    since = stamp()
    cluster = cluster.lose_and_restore()
    header = "id,purpose,of,key,amount,currency,task,step,kind,needs,request"
    statements = {
        "hotel": ["C-1,cancel,H-1,,300,usd,trip,call-off,,,", "H-2,book,,,550,usd,trip,new-hotel,lodging,,suite"],
        "bank": [
            "re_2,cancel,ch_1,,220,usd,trip,call-off,,,",
            "pi_2,hold,,,550,usd,trip,new-hold,payment,lodging,card",
            f"ch_2,capture,pi_2,deposit,{550 - LAST},usd,trip,deposit,payment,lodging,",
            f"ch_3,capture,pi_2,balance,{LAST},usd,trip,balance,payment,lodging,",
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
