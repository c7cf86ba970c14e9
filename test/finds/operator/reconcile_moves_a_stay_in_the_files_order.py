"""O503. After the backup, a stay is moved from the 1st to the 11th, and then to the 21st. The hotel's statement lists the
newest call first, and has each call's time. After `reconcile --apply`, the ledger must hold the nights from the 21st.
--control lists the oldest call first."""

from lib.moves import CONTROL, Cluster, Refused, main, stamp, terms


def nights(first):
    return {"kind": "lodging", "subject": "ann", "span": {"from": first, "to": first + 2}}


def story(lab):
    cluster = Cluster(lab, "a").init().shop()
    room = cluster.step("trip", "hotel", "H-1", "book", 300, intent=nights(1))
    cluster.back_up()
    since, lines = stamp(), []
    for n, first in enumerate([11, 21]):
        more = {"of": room, "key": f"move-{n}", "releasesRest": True}
        token = cluster.step("trip", f"move-{n}", f"M-{n}", "add", 20 + n, more, intent=nights(first))
        lines.append(
            f"{token},M-{n},add,H-1,move-{n},{20 + n},usd,trip,move-{n},lodging,ann,{first},{first + 2},yes,{stamp()}"
        )
    cluster = cluster.lose_and_restore()
    header = "token,id,purpose,of,key,amount,currency,task,step,kind,subject,from,to,releases-rest,made-at"
    if cluster.reconcile(
        "hotel", [header, *(lines if CONTROL else lines[::-1])], "--since", since, "--apply"
    ).returncode:
        return None
    cluster.release()
    cluster.tool("task", "standing", "trip")
    try:
        if cluster.claim(cluster.begin("trip", "chat"), intent=nights(21), terms=terms("book")).get("granted"):
            return "reconcile exits with 0, the ledger has the nights that were given up, and those from the 21st are granted again"
    except Refused as refusal:
        print(refusal)


main(story)
