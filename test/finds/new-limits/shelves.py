"""Leaves thousands of trips in doubt on one card, at nodes with so little memory that they must shelve them. Nodes are
killed and paused throughout. The trips are then checked, and adopted or cancelled, while a reader replays the feed.

Each trip's effects, the card and the feed must agree with what clients were told. The control has no faults."""

import collections
import http.client
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import kit

TRIPS, SEED = 4000, 1
ROOM, REQUEST = kit.intent("lodging"), kit.encoded("room " * 4000)


def surviving(ask):
    def again(method, **fields):
        for _ in range(300):
            try:
                return ask(method, **fields)
            except (OSError, http.client.HTTPException):
                time.sleep(0.1)
        raise OSError(f"{method} has no answer")

    return again


def strike(cluster, over):
    dice, faults = random.Random(SEED), 0
    while not kit.CONTROL and not over.wait(6):
        node, fault, faults = dice.choice(cluster.nodes), dice.choice(["kill", "all", "pause"]), faults + 1
        if fault == "pause":
            cluster.processes[node.name].send_signal(signal.SIGSTOP)
            time.sleep(2)
            cluster.processes[node.name].send_signal(signal.SIGCONT)
        else:
            nodes = cluster.nodes if fault == "all" else [node]
            cluster.kill(*nodes)
            cluster.start(*nodes)
    return faults


def read_feed(api, over):
    """Returns what each trip has paid, by a reader that is slow until the work is over."""
    cursor, paid = "", collections.defaultdict(dict)
    while True:
        is_last = over.wait(0.3)
        page = api.must("Review/ReadFeed", cursor=cursor)
        for event in page.get("events", ()):
            if "paid" in event:
                paid[event["task"]][event["id"]] = int(event["paid"])
        if (cursor := page["cursor"]) and is_last and page.get("caughtUp"):
            return {task: sum(entries.values()) for task, entries in paid.items()}


def serve(api, over):
    while not over.is_set():
        for chore in api.must("PollChores", provider="inn", wait_ms=500, heeds_search_only=True).get("chores", ()):
            exists = int(chore["claim"]["task"]) % 3
            api.settle(chore, "CANCELLED" if "CANCEL" in chore["kind"] else "EXISTS" if exists else "BARRED")


def scenario(api):
    for node in api.cluster.nodes:
        node.args += ["--memory", "256MiB"]
    api.cluster.found(6)
    api.must("SetProvider", name="inn", storm_control_off=True)
    kit.run(api.cluster, "feed", "--keep", "1d")
    card, over, api.ask = kit.card(api, 100 * TRIPS), threading.Event(), surviving(api.ask)

    def abandon(n):
        attempt = api.begin(str(n), "book")
        api.grant(attempt, ROOM, 100, request=REQUEST, **card)
        api.ask("Release", attempt=attempt)  # A repeat is FENCED.

    def is_wrong(n):
        while api.listed(str(n)) and time.time() < until:
            time.sleep(0.2)
        return bool(api.listed(str(n))) or api.paid(str(n)) != owed[n]

    owed = [100 * (n % 3 == 1) for n in range(TRIPS)]
    with ThreadPoolExecutor(16) as pool, ThreadPoolExecutor(10) as background:
        try:
            faults = background.submit(strike, api.cluster, over)
            list(pool.map(abandon, range(TRIPS)))
            in_doubt, feed = api.used("card"), background.submit(read_feed, api, over)
            workers = [background.submit(serve, api, over) for _ in range(8)]
            list(
                pool.map(
                    lambda n: api.must("Review/CloseTask", task=str(n), cancel=n % 3 == 2, note="over"), range(TRIPS)
                )
            )
            until = time.time() + 90
            wrong = sum(pool.map(is_wrong, range(TRIPS)))
        finally:
            over.set()
    for worker in workers:
        worker.result()
    unlike = sum(feed.result().get(str(n), 0) != owed[n] for n in range(TRIPS))
    used = api.used("card")
    words = (
        f"{faults.result()} faults; {wrong} trips are wrong, {unlike} in the feed; the card had {in_doubt}, then {used}"
    )
    return wrong or unlike or (in_doubt, used) != (100 * TRIPS, sum(owed)), words


kit.main(scenario, found=False)
