"""O516. The folders of a cluster of 0.7.0 are copied, and it is upgraded. A key is then revoked. The copies are put back, and
this release is started on them with --restored. The revoked key must not work. --control: the copies are of this release."""

import shutil

from lib.moves import CONTROL, Cluster, Refused, earlier_release, main, wait_for


def story(lab):
    lab.secure()
    new = lab.program
    lab.program = new if CONTROL else earlier_release(lab)
    cluster = Cluster(lab, "a").init().shop()
    key = cluster.cli("key", "create", "leaver", "--role", "operator", "--namespace", "default").stdout
    cluster.book("trip")
    cluster.stop()
    for i in range(3):
        shutil.copytree(cluster.folder(i), lab.dir / f"copy{i}")
    lab.program = new
    cluster.start()
    wait_for(lambda: cluster.level() >= 6, "level 6")
    cluster.cli("key", "revoke", "leaver")
    cluster.cut_power()
    for i in range(3):
        shutil.rmtree(cluster.folder(i))
        shutil.copytree(lab.dir / f"copy{i}", cluster.folder(i))
    cluster.start(flags=["--restored"])
    wait_for(lambda: cluster.whole().level() >= 6, "level 6")
    cluster.tool("key", "list")
    try:
        cluster.call("Ledger/ListEffects", {"task": "trip"}, key=key, patience=3)
        return "the cluster is held and at level 6, but no key is suspended, and the revoked one reads receipts"
    except Refused as refusal:
        print(refusal)


main(story)
