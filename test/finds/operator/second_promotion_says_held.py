"""O716. A standby is promoted and released. The first cluster comes back, and books a room. `promote --from` is run once more, as
docs/standby.md says. It must not say that the ledger grants no claim while it does. --control: the hold has not been released."""

from lib.moves import CONTROL, Cluster, main


def story(lab):
    lab.secure()
    first = Cluster(lab, "a").init().shop()
    standby = Cluster(lab, "b").stand_by(first)
    standby.follow(first)
    first.kill()
    standby.promote()
    if not CONTROL:
        standby.release()
    first.start()
    first.whole().book("trip")
    said = standby.tool("standby", "promote", "--accept-data-loss", "--from", first.addr).stdout
    if "grants no claim" in said and "HELD" not in standby.cli("status", check=False).stdout:
        granted = standby.claim(standby.begin("trip", "stay")).get("granted")
        return f"promote says that the cluster is held, and it is not; the first cluster's room is granted again: {granted}"


main(story)
