"""O509. After the backup, one step adds a breakfast of 40 to a room, and a later one replaces that room. Both are reconciled,
with their steps and keys. The first step's job is then delivered again. It must not be granted a second breakfast.
--control: the room was not replaced."""

from lib.moves import CONTROL, Cluster, Refused, main, stamp, terms


def story(lab):
    cluster = Cluster(lab, "a").init().shop()
    cluster.step("trip", "hotel", "H-1", "book", 300)
    cluster.back_up()
    since = stamp()
    token = cluster.step("trip", "breakfast", "A-1", "add", 40, {"key": "order-7"}, intent={"kind": "lodging"})
    cluster = cluster.lose_and_restore()
    lines = [
        "token,id,purpose,of,key,amount,currency,task,step,kind,request",
        f"{token},A-1,add,H-1,order-7,40,usd,trip,breakfast,lodging,",
        *[",C-1,cancel,H-1,,340,usd,trip,move,,", ",H-2,book,,,450,usd,trip,move,lodging,suite"] * (not CONTROL),
    ]
    if cluster.reconcile("hotel", lines, "--since", since, "--apply").returncode:
        raise RuntimeError("the statement was not applied")
    cluster.release()
    try:
        if cluster.claim(cluster.begin("trip", "breakfast"), amount=40, terms=terms("add", key="order-7")).get(
            "granted"
        ):
            return (
                "reconcile exits with 0, and the step's retry is granted its addition again, on the later step's room"
            )
    except Refused as refusal:
        print(refusal)


main(story)
