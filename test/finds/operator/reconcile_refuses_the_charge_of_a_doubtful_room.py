"""O510. A room's booking is under way at the backup. It is then made and paid for, and the room is cancelled. The hotel is
reconciled first. The bank's charge must then be recorded and listed, so that the trip cannot be paid for a second time.
--control: the room was committed before the backup."""

from lib.moves import CONTROL, Cluster, Refused, b64, main, stamp, terms

ROOM = [{"intent": {"kind": "lodging"}}]


def story(lab):
    cluster, since = Cluster(lab, "a").init().shop(), stamp()
    room = cluster.claim(attempt := cluster.begin("trip", "hotel"), terms=terms("book"))["claim"]["token"]
    cluster.back_up()
    cluster.call("Ledger/Commit", {"attempt": attempt, "token": room, "receipt": b64('"H-1"'), "finish": True})
    if CONTROL:
        cluster.back_up()
    charge = cluster.step("trip", "pay", "ch_1", "charge", 300, needs=ROOM)
    cluster = cluster.lose_and_restore()
    header = "token,id,purpose,of,amount,currency,task,step,kind,needs"
    statements = {
        "hotel": [f"{room},H-1,book,,300,usd,trip,hotel,lodging,", ",C-1,cancel,H-1,300,usd,,,,"],
        "bank": [f"{charge},ch_1,charge,,300,usd,trip,pay,payment,lodging"],
    }
    for provider, lines in statements.items():
        cluster.reconcile(provider, [header, *lines], "--since", since, "--apply")
    cluster.release()
    cluster.step("trip", "other-hotel", "H-2", "book", 300)
    print("listed:", cluster.listed("trip"))
    try:
        if cluster.claim(cluster.begin("trip", "pay"), "payment", "bank", terms=terms("charge"), needs=ROOM).get(
            "granted"
        ):
            return "no run can record the charge, which stands at the bank, and its step is granted a second"
    except Refused as refusal:
        print(refusal)


main(story)
