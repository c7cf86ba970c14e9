"""O614. One node is down while two others take writes. Both lose power, and one comes back on an old copy of its folder, for which the
operator vouches. When the other returns with the lost writes, each of its replicas must be rebuilt, so that the cluster can spare a node.
--control: it returns with the others, and nobody vouches."""

import contextlib
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from lib.moves import CONTROL, Cluster, Refused, main, new_id, terms


def load(cluster, seconds, fault=lambda: None):
    end = time.monotonic() + seconds + 0.5

    def work():
        while time.monotonic() < end:
            with contextlib.suppress(Refused):
                begin = {"task": new_id(), "step": "stay", "attemptId": new_id()}
                attempt = {"attempt": cluster.once("Ledger/Begin", begin, timeout=2)["attempt"]}
                claim = {"claimId": "c", "provider": "hotel", "intent": {"kind": "lodging"}, "amount": 1}
                claim |= {"accounts": ["card"], "terms": terms("book")}
                token = cluster.once("Ledger/Claim", attempt | claim)["claim"]["token"]
                cluster.once("Ledger/Commit", attempt | {"token": token, "finish": True})
            time.sleep(0.01)

    with ThreadPoolExecutor() as pool:
        for _ in range(4):
            pool.submit(work)
        time.sleep(seconds)
        fault()


def story(lab):
    lab.secure()
    cluster = Cluster(lab, "a", 5).init(12).shop().whole()
    cluster.cli("account", "set", "card", "--limit", 10**9, "--currency", "usd")
    time.sleep(2)
    load(cluster, 2, lambda: cluster.kill(1))
    shutil.copytree(cluster.folder(1), lab.dir / "copy")
    cluster.start(1)
    cluster.whole().kill(4)
    load(cluster, 3, lambda: cluster.cut_power(0, 1))
    shutil.rmtree(cluster.folder(1))
    (lab.dir / "copy").rename(cluster.folder(1))
    cluster.start(1, 4)
    if not CONTROL:
        time.sleep(8)
        cluster.tool("vouch", cluster.addrs[1], "--accept-data-loss")
        time.sleep(12)
    cluster.start(0)
    time.sleep(6)
    cluster.release()
    time.sleep(35)
    if waiting := [line for line in cluster.cli("status").stdout.splitlines() if line.startswith("Waiting")]:
        print(*(lab.log(f"a{i}") for i in (0, 1, 4)), sep="\n")
        cluster.kill(4)
        time.sleep(8)
        return f"{waiting[0]}; with one node down: {cluster.cli('status', check=False).stdout.splitlines()[0]}"


main(story)
