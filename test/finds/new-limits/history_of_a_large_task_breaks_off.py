"""U607. A task has 600 bookings with requests of 100 kB. In an idle cluster with no fault, `task history` and `task standing`
must show it through any node. --control: they ask only its leader."""

from desk import CONTROL, Cluster, b64, main


def story(lab):
    cluster = Cluster(lab, "a").init(partitions=1).shop()
    for n in range(600):
        cluster.book("trip", f"s{n}", intent={"kind": "lodging", "subject": f"guest {n}"}, request=b64("x" * 100_000))
    status = cluster.call("Admin/Status")
    leader = status["partitions"][-1]["leader"]
    addrs = [n["member"]["addr"] for n in status["nodes"] if (n["member"].get("id") == leader) == CONTROL]
    runs = [
        lab.run("task", what, "trip", "--addr", addr, check=False) for addr in addrs for what in ["history", "standing"]
    ]
    if failed := [run for run in runs if run.returncode]:
        return f"{len(failed)} of {len(runs)} commands broke off: {failed[0].stderr.strip()}"


main(story)
