"""O502. In a secured cluster of six nodes, one of the directory's is started with --restored. That suspends every key, so
nobody can pay during the 40 s that the operator takes to check the keys and reconcile. Deadlines of 30 s must stand still
meanwhile, as they do at the partitions that are held. --control: all six are started so, and every partition is held."""

import time

from lib.moves import CONTROL, Cluster, Refused, main, new_id


def story(lab):
    lab.secure()
    cluster = Cluster(lab, "n", nodes=6).init(12).shop().whole()
    agent = cluster.cli(
        "key", "create", "workers", "--role", "agent", "--allow", "claim", "--namespace", "default"
    ).stdout
    status = cluster.call("Admin/Status")
    addr_of = {node["member"]["id"]: node["member"]["addr"] for node in status["nodes"]}
    put_back = range(6) if CONTROL else [cluster.addrs.index(addr_of[status["directory"]["replicas"][0]["node"]])]
    trips, began = [f"trip-{n}" for n in range(30)], time.monotonic()
    for trip in trips:
        cluster.must_pay(trip, 30)
        cluster.book(trip)
    cluster.kill(*put_back)
    cluster.start(*put_back, flags=["--restored"])
    served, end, answers = time.monotonic() - began, time.monotonic() + 40, set()
    while time.monotonic() < end:
        try:
            cluster.once("Ledger/Begin", {"task": new_id(), "step": "pay", "attemptId": new_id()}, key=agent)
            served = time.monotonic() - began
        except Refused as refusal:
            answers.add(str(refusal)[:110])
        time.sleep(0.2)
    print("what the workers heard:", *answers, sep="\n  ")
    began = time.monotonic()
    cluster.tool("key", "confirm", "--all")
    cluster.release()
    time.sleep(4)
    cancelled = [trip for trip in trips if cluster.closure(trip)]
    served += time.monotonic() - began
    if cancelled and served < 25:
        return (
            f"{len(cancelled)} of 30 trips are cancelled, after {served:.0f} s of their 30 in which a worker could pay"
        )
    print(f"workers were served for {served:.0f} s")


main(story)
