"""U609. A restored ledger has a room of 300 as cancelled. A later statement shows that as a cancellation of 0 and a refund
of 300, whose key is `none`, as `reconcile` asks of a refund that has no key. They must match, and list nothing.
--control: the key is blank."""

from desk import CONTROL, Cluster, main, stamp

COLUMNS = "id,purpose,of,key,amount,currency"


def story(lab):
    cluster = Cluster(lab, "a").init().shop()
    cluster.step("trip", "hotel", "H-1", "book", 300)
    cluster.back_up()
    since = stamp()
    cluster = cluster.lose_and_restore()
    cluster.reconcile("hotel", [COLUMNS, "C-1,cancel,H-1,,300,usd"], "--since", since, "--apply")
    cluster.release()
    lines = [COLUMNS, "C-1,cancel,H-1,,0,usd", f"R-1,refund,H-1,{'' if CONTROL else 'none'},300,usd"]
    if cluster.reconcile("hotel", lines, "--since", since, "--apply").returncode:
        return f"a true statement differs, and the task lists {cluster.listed('trip')}"


main(story)
