"""Plays the trips of load.py and tour.py in several namespaces, and predicts each answer."""

import collections
import concurrent.futures
import functools
import gzip
import json
import multiprocessing
import random
import time

import check
import load
import tour
from onlooker import Onlooker, new_key

SECURED, FLAGS, PARTITIONS = True, [], 8


def options(parser):
    parser.add_argument("--workers", type=int, default=12)
    parser.add_argument("--tourists", type=int, default=6, help="how many of the workers play tour.py")
    parser.add_argument("--namespaces", type=int, default=3, help="0, with --no-secured, for a cluster with no keys")
    parser.add_argument("--seats", type=int, default=150, help="the further effects of a wide task")
    parser.add_argument("--wide", type=float, default=0.1, help="the share of tasks that are wide and long")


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


def read_feed(client, cursor):
    """The entries that it tells of, by task."""
    entries, page = collections.defaultdict(dict), dict(cursor=cursor)
    while not page.get("caughtUp"):
        page, _ = client.ask("Review/ReadFeed", dict(cursor=page["cursor"]))
        for event in page.get("events", ()):
            if "paid" in event:
                entries[event["task"]][event["id"]] = event["paid"]
    return entries


def record(cluster, faults, args, folder):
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
        faults.play(args.seconds)
        tasks = [task for job in jobs for task in job.result()]
    faults.finish()
    time.sleep(3)  # Accounts follow their tasks within moments.
    later = dict(outages=faults.outages)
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


def judge(folder):
    code = check.main(folder)
    check.doctor(folder)
    return code


def show(folder, task):
    check.tell(next(trip for trip in check.trips(folder, task.split("-")[0]) if trip["id"] == task))
