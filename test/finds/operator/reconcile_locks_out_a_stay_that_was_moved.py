"""O608. After the backup, nights 1 to 3 are booked and moved to 5 to 7, and another room is then booked for nights 1 to 3. The statement
has `made-at`, and lists the newest call first. All three lines must be recorded. --control: it lists the oldest first."""

from lib.moves import CONTROL, Cluster, Refused, b64, main, stamp, terms


def nights(first, end):
    return {"kind": "lodging", "span": {"from": first, "to": end}}


def story(lab):
    cluster = Cluster(lab, "a").init().shop()
    cluster.back_up()
    since, lines = stamp(), []
    room = cluster.step("trip", "hotel", "H-1", "book", 300, intent=nights(1, 3), request=b64("rome"))
    lines.append(f"{room},H-1,book,300,usd,trip,hotel,lodging,rome,1,3,,,,{stamp()}")
    move = {"key": "later", "of": room, "releasesRest": True}
    token = cluster.step("trip", "move", "H-2", "add", 20, move, intent=nights(5, 7))
    lines.append(f"{token},H-2,add,20,usd,trip,move,lodging,,5,7,H-1,later,yes,{stamp()}")
    token = cluster.step("trip", "stopover", "H-3", "book", 200, intent=nights(1, 3), request=b64("milan"))
    lines.append(f"{token},H-3,book,200,usd,trip,stopover,lodging,milan,1,3,,,,{stamp()}")
    cluster = cluster.lose_and_restore()
    header = "token,id,purpose,amount,currency,task,step,kind,request,from,to,of,key,releases-rest,made-at"
    for order in [lines[::-1]] * (not CONTROL) + [lines]:  # Sorting the file afterwards is too late.
        cluster.reconcile("hotel", [header, *order], "--since", since, "--apply")
    cluster.release()
    try:
        if cluster.claim(cluster.begin("trip", "again"), intent=nights(5, 7), terms=terms("book")).get("granted"):
            return f"no run records the stay, and its nights are granted again; paid: {cluster.paid('trip', 'lodging')} of 520"
    except Refused as refusal:
        print(refusal)


main(story)
