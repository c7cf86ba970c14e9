"""Judges C17, C140 and C141, which need one partition to be down while others serve. Each has one replica, and each node
is killed in turn. It exits with 1 if an answer was not the one due."""

import concurrent.futures
import contextlib
import http.client
import json

import plain
from load import Client
from story import FLIGHT, PAY, Astray, Story


class Impatient(Client):
    def ask(self, method, fields):
        path = f"/intentledger.v1.{method if '/' in method else 'Ledger/' + method}"
        with contextlib.closing(http.client.HTTPConnection(self.addrs[0], timeout=60)) as connection:
            connection.request("POST", path, json.dumps(fields), {"Content-Type": "application/json"})
            return json.load(connection.getresponse()), 1


def before(t):
    t.card, t.nights = t.account(1000), plain.intent("lodging", t.task, (1, 4))
    t.begin("trip")
    t.make(t.nights, 300, accounts=t.card, exclusive=True)
    t.hold = t.grant(PAY, 500, "HOLD", accounts=t.card)
    t.uses(t.card, 800)


def during(t):
    up = ["code" not in t.ask("GetTask", task=t.task), "code" not in t.ask("Review/GetAccount", name=t.card[0])]
    t.used = 800
    if up == [False, True]:
        t.uses(t.card, 800)
    elif up == [True, False]:
        t.due(t.claim(FLIGHT, 10, accounts=t.card), "unavailable")
        t.commit(t.hold)
        t.make(PAY, 300, "CAPTURE")
        t.make(PAY, 0, "RELEASE")
        t.make(PAY, -20, "ADD", key="less")
        t.make(t.nights, 80, "REFUND", key="noise")
        t.due(t.resolve(t.hold, "CANCEL"), "UNRESOLVED")
        t.of_task("Review/CloseTask")
        t.used = 500
    return up


def scenario(api):
    cluster, seen = api.cluster, []
    cluster.found(6, 1)
    for node in cluster.nodes:
        client = Impatient([addr for addr in cluster.addrs if addr != node.addr])
        trips = [Story(client, f"{node.name}-{n}", "inn") for n in range(20)]
        with concurrent.futures.ThreadPoolExecutor(20) as pool, contextlib.suppress(Astray):
            list(pool.map(before, trips))
            cluster.kill(node)
            seen += pool.map(during, trips)
            cluster.start(node)
            cluster.await_whole(60)
            list(pool.map(lambda t: t.uses(t.card, t.used), trips))
        if wrong := [op for t in trips for op in t.ops if any(due["got"] not in due["right"] for due in op["due"])]:
            return True, wrong[0]
    assert [True, False] in seen and [False, True] in seen, seen
    return False, f"{seen.count([True, False])} tasks lost their account, and {seen.count([False, True])} the reverse"


plain.main(scenario, found=False)
