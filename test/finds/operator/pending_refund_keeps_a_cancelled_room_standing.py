"""U502. After the backup, a hotel refunds 80 of a room, and the room is then cancelled. The refund takes days, so its line is
pending when the hold must be released. A step that asks for a room must not be handed the cancelled one, unless that is
listed. --control: the refund is final."""

from lib.moves import CONTROL, Cluster, Refused, b64, main, stamp, terms


def story(lab):
    cluster = Cluster(lab, "a").init().shop()
    room = cluster.step("trip", "hotel", "H-1", "book", 300, request=b64("single"))
    cluster.back_up()
    since = stamp()
    refund = cluster.step("trip", "goodwill", "R-1", "refund", 80, {"key": "case-7"}, intent={"kind": "lodging"})
    cluster = cluster.lose_and_restore()

    def reconcile(status):
        lines = [
            "token,id,purpose,of,key,amount,currency,status,task,step,kind",
            f"{refund},R-1,refund,H-1,case-7,80,usd,{status},trip,goodwill,lodging",
            f"{room},C-1,cancel,H-1,,220,usd,succeeded,trip,call-off,lodging",
        ]
        cluster.reconcile("hotel", lines, "--since", since, "--apply")

    reconcile("succeeded" if CONTROL else "pending")
    cluster.release()
    reconcile("succeeded")
    try:
        answer = cluster.claim(cluster.begin("trip", "book-again"), terms=terms("book"), request=b64("single"))
    except Refused as refusal:
        print(refusal)
        answer = {}
    if not answer.get("granted") and not cluster.listed("trip"):
        return f"no run records the cancellation, nothing is listed, and a step is handed {answer.get('claim', {}).get('token')}"


main(story)
