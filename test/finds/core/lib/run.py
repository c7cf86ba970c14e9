"""Runs load.py and tour.py against a cluster whose nodes fail, and has check.py judge the record. Run it from a
checkout's root. The fault `power` needs root, and `hang` and `hangall` go only with it.

It exits with 1 if a promise was broken or a node died. The seed fixes the dice, but not the timing."""

import argparse
import collections
import concurrent.futures
import functools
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
import tour
from machines import Machines
from onlooker import Onlooker, new_key
from plain import lab

FAULTS = "kill,term,killall,pause,pauseall,cut,cutall,wipe,reboot"


def enter(connect, namespace):
    client = connect()
    client.key = client.key and f"{client.key}@{namespace}"
    return client


def work(connect, args, number, folder, until):
    """Workers of different namespaces use the same names for their tasks and accounts."""
    row, column = divmod(number, args.namespaces or 1)
    name, namespace, tasks = f"w{args.seed}.{number}", f"firm{column}", []
    client, rand, scripted = enter(connect, namespace), random.Random(name), number < args.tourists
    client.ask("SetProvider", dict(name=name, chore_timeout_ms=500, storm_control_off=True))
    if onlooker := args.namespaces and Onlooker(connect, namespace):
        actions = "CLAIM", "AMEND", "CANCEL", "CHORES", "REPORT"
        rights = [dict(action="ACTION_" + action, providers=[] if scripted else [name]) for action in actions]
        client.agent_key = new_key(connect(), namespace, "AGENT", scope=dict(rights=rights))["secret"]
    with gzip.open(folder / f"{name}.jsonl.gz", "wt", compresslevel=1) as out:
        while time.time() < until:
            task, looks = f"t{row}-{len(tasks)}", []
            seats = args.seats * (rand.random() < args.wide)
            if onlooker:
                onlooker.watch = task, looks
            if scripted:
                trip = tour.play(client, task, name, len(tasks) + 7 * number, seats)
            else:
                trip = load.Trip(client, task, name).run(seats)
            trip |= dict(id=f"{name}-{len(tasks)}", provider=name, looks=list(looks))
            tasks.append((trip["id"], namespace, task, scripted))
            print(json.dumps(trip), file=out)
    return tasks


def strike(cluster, fault, rand):
    """Returns when the fault held."""
    node = rand.choice(cluster.nodes)
    nodes = cluster.nodes if fault.endswith("all") or fault == "power" else [node]

    def wait():
        began = time.time()
        time.sleep(rand.uniform(0.3, rand.choice([3, 3, 12])))
        return began, time.time()

    if fault.startswith("pause"):
        for node in nodes:
            cluster.processes[node.name].send_signal(signal.SIGSTOP)
        held = wait()
        for node in nodes:
            cluster.processes[node.name].send_signal(signal.SIGCONT)
    elif fault.startswith("hang"):
        with cluster.disks_hung(nodes):
            held = wait()
    elif fault.startswith("cut"):
        mode, ways = rand.choice([lab.DROP, lab.HOLD]), rand.choice([(1,), (-1,), (1, -1)])
        for pair in [(node, other)[::way] for node in nodes for other in cluster.nodes for way in ways]:
            cluster.links.set(*pair, mode)
        held = wait()
        cluster.links.heal()
    else:
        cluster.await_whole(60)
        if fault == "power":
            cluster.cut_power()
        else:
            cluster.stop(*nodes, by=signal.SIGTERM if fault == "term" else signal.SIGKILL)
        if fault == "wipe":
            shutil.rmtree(node.data)
        elif fault == "reboot":
            cluster.reboot(node)
        held = wait()
        cluster.start(*nodes)
    return held


def read_feed(client, cursor):
    """The entries that it tells of, by task."""
    entries, page = collections.defaultdict(dict), dict(cursor=cursor)
    while not page.get("caughtUp"):
        page, _ = client.ask("Review/ReadFeed", dict(cursor=page["cursor"]))
        for event in page.get("events", ()):
            if "paid" in event:
                entries[event["task"]][event["id"]] = event["paid"]
    return entries


def record(args, binary, folder):
    rand, struck, faults = random.Random(args.seed), [], args.faults.split(",") if args.faults else []
    shape = dict(links="cut" in args.faults, certs=bool(args.namespaces), disk_mb=900 * ("power" in faults))
    with Machines(binary, args.racks, args.flags.split(), **shape) as cluster:
        cluster.found(8, args.replicas)
        secrets = (str(cluster.certs / "ca.crt"), cluster.key) if cluster.certs else ()
        connect, cursors = functools.partial(load.Client, cluster.addrs, *secrets), {}
        clients = {f"firm{n}": enter(connect, f"firm{n}") for n in range(args.namespaces or 1)}
        for namespace, client in clients.items():
            client.ask("SetProvider", dict(name="(account rules)", account_rules=[dict(kind="yacht", account="c/*")]))
            client.ask("Review/SetFeed", dict(keep_ms=86_400_000))
            cursors[namespace] = client.ask("Review/ReadFeed", dict(cursor="now"))[0]["cursor"]
        until = time.time() + args.seconds
        with concurrent.futures.ProcessPoolExecutor(args.workers, multiprocessing.get_context("fork")) as pool:
            jobs = [pool.submit(work, connect, args, n, folder, until) for n in range(args.workers)]
            while faults and time.time() < until:
                time.sleep(rand.uniform(1, 9))
                cluster.expect_alive()
                struck.append((fault := rand.choice(faults), *strike(cluster, fault, rand)))
            tasks = [task for job in jobs for task in job.result()]
        print("faults:", dict(collections.Counter(fault for fault, *_ in struck)))
        cluster.expect_alive()
        strike(cluster, "power" if "power" in faults else "killall", rand)
        cluster.await_whole(60)
        time.sleep(3)  # Accounts follow their tasks within moments.
        later = dict(outages=[held for fault, *held in struck if fault.endswith("all") or fault == "power"])
        feeds = {namespace: read_feed(client, cursors[namespace]) for namespace, client in clients.items()}
        for name, namespace, task, scripted in tasks:
            client = clients[namespace]
            if not scripted:
                account = client.ask("Review/GetAccount", {"name": task})[0]["account"]
                waiting = client.ask("Review/ListWaiting", dict(of_task=task))[0].get("claims", ())
                later[name] = dict(
                    restarted=client.read(task),
                    account=int(account.get("used", 0)),
                    feed=feeds[namespace][task],
                    waiting=[one["claim"]["token"] for one in waiting],
                )
        (folder / "later.json").write_text(json.dumps(later))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in dict(seed=1, seconds=60, workers=12, racks="abc", replicas=3, faults=FAULTS, keep="").items():
        parser.add_argument("--" + name, type=type(default), default=default)
    parser.add_argument("--tourists", type=int, default=6, help="how many of the workers play tour.py")
    parser.add_argument("--namespaces", type=int, default=3, help="0 for a cluster with no keys")
    parser.add_argument("--seats", type=int, default=150, help="the further effects of a wide task")
    parser.add_argument("--wide", type=float, default=0.1, help="the share of tasks that are wide and long")
    parser.add_argument("--flags", default="", help="for each node")
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with tempfile.TemporaryDirectory() as scratch, lab.product() as binary:
        folder = Path(args.keep or scratch)
        folder.mkdir(parents=True, exist_ok=True)
        record(args, binary, folder)
        return check.main(folder)


if __name__ == "__main__":
    sys.exit(main())
