"""retries.py SEED TRIPS runs random steps through each SDK, with and without failed attempts, and compares the shop's books.

With --declines the shop declines some calls every time, and the step catches that. With --faults a node is killed
and restarted every few seconds."""

import json
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from kit import FAIL, SDKS, main, shop


def draw(rng):
    how = {"if_differs": rng.choice(["refuse", "keep", "replace", "replace", "swap", "swap", "keep_or_swap"])}
    room = shop.book(*rng.choice([("ritz", 300), ("savoy", 450), ("inn", 210)]), **how)
    charge = shop.card("charge", rng.choice(["total", "total", 300]), needs=[shop.ROOM], what=rng.choice("ab"), **how)
    capture = shop.card("capture", "total", needs=[shop.ROOM])
    moves = [[room], [room], [charge], [charge], [shop.card("hold", 900, **how), capture]]
    moves += [[shop.card("hold", 900, **how), shop.card("release")], [shop.card("refund", 17, key=rng.choice("xy"))]]
    moves += [[shop.book("night", 100) | {"purpose": "add", "key": rng.choice("mn")}]]
    if "--declines" in sys.argv:
        moves += [[call | {"what": "declined", "caught": True}, call] for call in (room, charge)]
    return rng.choice(moves)


def scenario(rig):
    seed, trips = sys.argv[1], int(sys.argv[2])
    workers = {sdk: rig.worker(sdk) for sdk in SDKS}
    rig.shop.declines = lambda call: call["what"] == "declined"

    def play(worker, task, before, calls, cuts):
        def run(step, calls):
            return worker.answer(worker.start(task, step, *calls, patience=10))

        run("before", before)
        for cut in cuts:
            run("step", [*calls[:cut], FAIL])
        answer = run("step", calls)
        with rig.shop.lock:
            sales = [
                (s["what"], s["paid"], s["held"], s["stands"]) for s in rig.shop.sales.values() if s["trip"] == task
            ]
        return answer.get("error"), sales

    def compare(n):
        rng, sdk = random.Random(f"{seed}/{n}"), SDKS[n % len(SDKS)]
        before = [shop.book("ritz", 300), shop.card("charge", "total", needs=[shop.ROOM], what="a")][: rng.randrange(3)]
        calls = [call for _ in range(rng.randint(2, 5)) for call in draw(rng)]
        cuts = [rng.randint(1, len(calls)) for _ in range(rng.randint(1, 2))]
        if (free := play(workers[sdk], f"free-{n}", before, calls, []))[0]:
            return None
        if (retried := play(workers[sdk], f"retried-{n}", before, calls, cuts)) != free:
            brief = [
                " ".join(str(c.get(f, "")) for f in ("purpose", "what", "amount", "if_differs", "key")) for c in calls
            ]
            print(json.dumps([n, sdk, len(before), brief, cuts, free, retried, len(rig.listed(f"retried-{n}"))]))
        return retried == free

    with ThreadPoolExecutor(12) as pool:
        runs, dice, kills = [pool.submit(compare, n) for n in range(trips)], random.Random(seed), 0
        while "--faults" in sys.argv and not runs[-1].done():
            time.sleep(4)
            rig.cluster.kill(node := dice.choice(rig.cluster.nodes))
            time.sleep(1)
            rig.cluster.start(node)
            kills += 1
    same = [run.result() for run in runs if run.result() is not None]
    print(f"{len(same)} trips were compared, through {kills} kills")
    return not all(same) and f"{same.count(False)} ended otherwise after a retry"


main(scenario)
