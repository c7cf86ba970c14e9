"""A key is revoked after a backup, and the cluster is then restored from that backup.

Right: the key is refused, at least until an operator has confirmed it. Wrong: it reads the restored tasks.
--control: it is revoked before the backup."""

import shutil

from lib.rig import CONTROL, Lab, book_all, check, main, readable, within


def scenario(binary):
    with Lab(binary, certs=True) as cluster:
        operator, backup = cluster.found(partitions=1), cluster.folder / "backup"
        leaked = cluster.api(cluster.new_key("leaked", "default"))
        book_all(leaked, ["trip"])

        def must(*args):
            code, said = cluster.cli(*args, "--addr", cluster.addrs[0], seconds=60)
            check(code == 0, f"{args[0]}: {said}")

        if CONTROL:
            operator.call("Admin/RevokeKey", name="leaked")
        must("backup", "--to", backup)
        operator.call("Admin/RevokeKey", name="leaked")
        check(not readable(leaked, "trip"), "the revoked key works before the restore")

        cluster.stop()
        for node in cluster.nodes:
            shutil.rmtree(node.data)
            cluster.reboot(node)
        cluster.start()
        cluster.meet()
        must("restore", "--from", backup, "--partitions", "1")
        check(within(15, lambda: readable(operator, "trip")), "the restored task cannot be read")
        if within(3, lambda: readable(leaked, "trip")):
            return "the revoked key reads the restored cluster's tasks"


main(scenario)
