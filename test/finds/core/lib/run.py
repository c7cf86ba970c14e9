"""Runs load.py against a cluster whose nodes fail, and has check.py judge the record. Run it from a checkout's root.

It exits with 1 if a promise was broken or a node died. The seed fixes the dice, but not the timing."""

import argparse
import collections
import concurrent.futures
import gzip
import json
import multiprocessing
import random
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

import check
import load
from plain import lab

FAULTS = "kill,term,killall,pause,cut,wipe,reboot"


def work(addrs, name, folder, until):
    client, tasks = load.Client(addrs), []
    client.ask("SetProvider", dict(name=name, chore_timeout_ms=500, storm_control_off=True))
    with gzip.open(folder / f"{name}.jsonl.gz", "wt", compresslevel=1) as out:
        while time.time() < until:
            tasks.append(f"{name}-{len(tasks)}")
            print(json.dumps(load.Trip(client, tasks[-1], name).run()), file=out)
    return tasks


def strike(cluster, fault, rand):
    node = rand.choice(cluster.nodes)
    nodes, seconds = cluster.nodes if fault == "killall" else [node], rand.uniform(0.3, 3)
    if fault == "pause":
        cluster.processes[node.name].send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        cluster.processes[node.name].send_signal(signal.SIGCONT)
    elif fault == "cut":
        mode, ways = rand.choice([lab.DROP, lab.HOLD]), rand.choice([(1,), (-1,), (1, -1)])
        for other in cluster.nodes:
            for way in ways:
                cluster.links.set(*(node, other)[::way], mode)
        time.sleep(seconds)
        cluster.links.heal()
    else:
        cluster.await_whole(60)
        cluster.stop(*nodes, by=signal.SIGTERM if fault == "term" else signal.SIGKILL)
        if fault == "wipe":
            shutil.rmtree(node.data)
        elif fault == "reboot":
            cluster.reboot(node)
        time.sleep(seconds)
        cluster.start(*nodes)


def record(args, binary, folder):
    rand, struck, faults = (
        random.Random(args.seed),
        collections.Counter(),
        args.faults.split(",") if args.faults else [],
    )
    with lab.Lab(binary, args.racks, links=bool(faults)) as cluster:
        cluster.found(8, args.replicas)
        until = time.time() + args.seconds
        with concurrent.futures.ProcessPoolExecutor(args.workers, multiprocessing.get_context("fork")) as pool:
            jobs = [pool.submit(work, cluster.addrs, f"w{args.seed}.{n}", folder, until) for n in range(args.workers)]
            while faults and time.time() < until:
                time.sleep(rand.uniform(1, 5))
                cluster.expect_alive()
                strike(cluster, fault := rand.choice(faults), rand)
                struck[fault] += 1
            tasks = [task for job in jobs for task in job.result()]
        print("faults:", dict(struck))
        cluster.expect_alive()
        strike(cluster, "killall", rand)
        cluster.await_whole(60)
        time.sleep(3)  # Accounts follow their tasks within moments.
        client, later = load.Client(cluster.addrs), {}
        for task in tasks:
            account = client.ask("Review/GetAccount", {"name": task})[0]["account"]
            later[task] = dict(restarted=client.read(task), account=int(account.get("used", 0)))
        (folder / "later.json").write_text(json.dumps(later))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in dict(seed=1, seconds=60, workers=12, racks="abc", replicas=3, faults=FAULTS, keep="").items():
        parser.add_argument("--" + name, type=type(default), default=default)
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with tempfile.TemporaryDirectory() as scratch, lab.product() as binary:
        folder = Path(args.keep or scratch)
        folder.mkdir(parents=True, exist_ok=True)
        record(args, binary, folder)
        return check.main(folder)


if __name__ == "__main__":
    sys.exit(main())
