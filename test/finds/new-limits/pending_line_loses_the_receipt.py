"""U604. A restore forgets a booking. A statement has it as pending, with its token and no id yet. A second has it as final,
with the id H-1. The step's retry must get that id, which a cancellation needs too.
--control: only the second statement is applied."""

import base64

from desk import CONTROL, Cluster, b64, main, stamp, terms

ROOM = {"terms": terms("book"), "request": b64("ritz")}


def story(lab):
    cluster = Cluster(lab, "a").init().shop()
    cluster.back_up()
    since = stamp()
    token = cluster.claim(cluster.begin("trip", "hotel"), **ROOM)["claim"]["token"]
    cluster = cluster.lose_and_restore()
    for stage in [",pending"] * (not CONTROL) + ["H-1,succeeded"] * 2:
        lines = [
            "token,id,status,purpose,amount,currency,task,step,kind,request",
            f"{token},{stage},book,300,usd,trip,hotel,lodging,ritz",
        ]
        done = cluster.reconcile("hotel", lines, "--since", since, "--apply")
    cluster.release()
    claim = cluster.claim(cluster.begin("trip", "hotel"), **ROOM)["claim"]
    if (receipt := base64.b64decode(claim.get("receipt", ""))) != b'"H-1"':
        return f"reconcile exits with {done.returncode}, and the retry gets {claim['state']} with the receipt {receipt}"


main(story)
