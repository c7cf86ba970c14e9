"""Load on five nodes that are killed, paused, cut off and wiped. Checks the feed, webhooks, spending, searches and revocations.

python3 -m lib.chaos SECONDS, with this folder's parent in PYTHONPATH. It exits with 1 if any answer was wrong.
"""

import collections
import itertools
import random
import shutil
import signal
import sys
import threading
import time

from . import cables, hook, rig

SECONDS = int(sys.argv[1])


def trial(cluster):
    links = cables.Cables(cluster)
    cluster.start(
        count=5, partitions=8, flags=lambda n: [*links.flags(n), "--repair-after", "8s", "--erase-within", "30s"]
    )
    operator, other = cluster.key("deploy", "operator", "travel"), cluster.key("other", "operator", "travel2")
    blind = cluster.key("blind", "reader", "travel", "--allow", "read:hotels")
    for key in (operator, other):
        key.call("SetProvider", name="bank")
        key.call("SetFeed", keep_ms=3_600_000)
    time.sleep(2)
    start = rig.now_ms()
    receiver = hook.Receiver(cluster)
    watch = [receiver.watch(operator.secret)]
    stop, wrong, counts, numbers = threading.Event(), [], collections.Counter(), itertools.count(1000)
    asked, acked, sales, closed, erased, revoked = {}, {}, [], [], [], []

    def complain(*words):
        wrong.append(words)
        if len(wrong) < 30:
            print("WRONG", *words)

    def move(task, paid, do):
        asked[task, paid] = time.monotonic()
        result = do()
        acked[task, paid] = time.monotonic()
        return result

    def sell():
        n = next(numbers)
        task = f"trip-{n}"
        attempt = operator.begin(task, "pay", patience=90)
        token = operator.claim(
            attempt, "bank", "payment", f"guest{n}", 300, terms={"purpose": "PURPOSE_CHARGE"}, patience=90
        )["claim"]["token"]
        move(
            task,
            300,
            lambda: operator.call(
                "Commit", attempt=attempt, token=token, receipt=rig.b64(f"ch_R{n}"), finish=True, patience=90
            ),
        )
        if n % 3 == 0:
            terms = {"purpose": "PURPOSE_REFUND", "key": f"re_{n}"}
            move(
                task,
                -80,
                lambda: operator.call(
                    "Report", token=token, outcome="REPORT_CONFIRMED", amount=80, terms=terms, patience=90
                ),
            )
        if n % 4 == 0:
            operator.call("CloseTask", task=task, retention_ms=2000, patience=90)
            closed.append(n)
        else:
            sales.append((n, time.monotonic()))
        if n % 10 == 1:
            other.call(
                "Import",
                task=task,
                provider="bank",
                intent={"kind": "payment"},
                amount=7,
                receipt=rig.b64(f"ch_R{n}"),
                note="x",
                patience=90,
            )
        time.sleep(0.04)

    def compare(what, rows, began):
        for row, times in collections.Counter(rows).items():
            if times > 1 or row not in asked:
                complain(what, "has", row, times, "times")
        rows = set(rows)
        if missing := [row for row, at in list(acked.items()) if at < began and row not in rows]:
            complain(what, "lacks", len(missing), missing[:3])
        counts[what] += 1

    def spend():
        began, pages = time.monotonic(), list(operator.pages("ListSpending", from_ms=start, with_entries=True))
        rows = [(e["task"], int(e["paid"])) for page in pages for e in page.get("entries", [])]
        if sum(int(t.get("paid", 0)) for page in pages for t in page.get("totals", [])) != sum(
            paid for _, paid in rows
        ):
            complain("totals differ from entries")
        compare("spending", rows, began)
        time.sleep(2)

    def search(key, text):
        return sorted(
            {claim["task"] for page in key.pages("SearchClaims", text=text) for claim in page.get("claims", [])}
        )

    def find():
        if old := [n for n, at in sales[-3000:] if at < time.monotonic() - 10.5]:
            n = random.choice([old[-1], random.choice(old), random.choice(sales[: len(old)])[0]])
            if (found := search(operator, random.choice([f"guest{n}", f"ch_R{n}"]))) != [f"trip-{n}"]:
                complain("search for", n, "gave", found, "at the age of", time.monotonic() - acked[f"trip-{n}", 300])
            if n % 5 == 0 and search(blind, f"ch_R{n}"):
                complain("a limited key found", n)
            counts["searches"] += 1
        time.sleep(0.1)

    def find_erased():
        for n in closed[-120:][::-8]:
            if "shrunkAtMs" in operator.call("DescribeTask", task=f"trip-{n}")["closure"]:
                erased.append(n)
                if search(operator, f"guest{n}"):
                    complain("found the erased", n)
                counts["searches for erased tasks"] += 1
                break
        time.sleep(0.2)

    books, cursor = hook.Books(), [""]

    def read():
        began, page = time.monotonic(), blind.call("ReadFeed", cursor=cursor[0], wait_ms=300, timeout=3)
        for event in page.get("events", []):
            books.take(event)
        cursor[0] = page["cursor"]
        if page.get("caughtUp"):
            compare("feed", [(name[0], paid) for name, paid in books.entries.items()], began)
            time.sleep(0.3)
        return page.get("caughtUp")

    def revoke():
        name = "key-" + rig.new_id()
        key = rig.Caller(
            cluster,
            operator.once("CreateKey", at=random.randrange(5), name=name, role="ROLE_OPERATOR", timeout=3)["secret"],
        )
        unreached = operator.call("RevokeKey", name=name, timeout=5).get("unreached", [])
        revoked.append(key)
        for at in range(5):
            for method, fields in [
                ("CreateKey", {"name": rig.new_id(), "role": "ROLE_READER"}),
                ("GetTask", {"task": "trip-1001"}),
            ]:
                try:
                    key.once(method, at=at, timeout=1.5, **fields)
                    if method == "CreateKey" or f"n{at}" not in unreached:
                        complain("a revoked key did", method, "at", at, unreached)
                except rig.Refused:
                    counts["refusals of revoked keys"] += 1
        time.sleep(0.5)

    def fault():
        time.sleep(random.uniform(2, 5))
        n, kind = (
            random.randrange(5),
            random.choice(["kill", "kill", "pause", "cut", "cut", "wipe", "kill all", "long", "index", "watch"]),
        )
        counts[kind] += 1
        if kind == "pause":
            cluster.nodes[n].send_signal(signal.SIGSTOP)
            time.sleep(random.uniform(1, 4))
            cluster.nodes[n].send_signal(signal.SIGCONT)
        elif kind == "cut":
            links.cut.add(n)
            time.sleep(random.uniform(1, 5))
            links.cut.clear()
        elif kind == "index":
            operator.call("SetIndex", on=False)
            time.sleep(random.uniform(0, 2))
            operator.call("SetIndex", on=True)
        elif kind == "watch":
            watch[0].kill()
            watch[0].wait()
            watch[0] = receiver.watch(operator.secret)
        else:
            victims = range(5) if kind == "kill all" else [n]
            for victim in victims:
                cluster.kill(victim)
            if kind == "wipe":
                shutil.rmtree(cluster.folder / f"n{n}")
            time.sleep(12 if kind == "long" else random.uniform(0.3, 2))
            for victim in victims:
                cluster.spawn(victim)
            time.sleep(6 if kind == "wipe" else 0)
        for dead in cluster.dead():
            complain("node", dead, "died:", cluster.last_words(dead))
            cluster.spawn(dead)

    def loop(job):
        while not stop.is_set():
            try:
                job()
            except rig.Refused as refusal:
                counts[f"{job.__name__}: {refusal.code}"] += 1
                time.sleep(0.1)

    rig.until(read, "the first replay")
    rig.until(lambda: "REPLAYED" in receiver.books.marks, "the webhook's replay")
    operator.call("SetIndex", on=True)
    threads = [
        threading.Thread(target=loop, args=(job,), daemon=True)
        for job in [*[sell] * 6, spend, find, find_erased, read, revoke, fault]
    ]
    for thread in threads:
        thread.start()
    time.sleep(SECONDS)
    stop.set()
    for place, thread in enumerate(threads):
        thread.join(40)
        if thread.is_alive():
            complain("job", place, "hangs")
    time.sleep(5)
    rig.until(read, "the feed's end")
    spend()
    compare("webhooks", [(name[0], paid) for name, paid in list(receiver.books.entries.items())], time.monotonic())
    if lacking := {f"trip-{n}" for n in erased} - books.erased:
        complain("the feed lacks erasures", lacking)
    if books.marks != ["NEW", "REPLAYED"] or receiver.unsigned:
        complain("replays", books.marks, "bad signatures", receiver.unsigned)
    return wrong, f"{len(wrong)} wrong, of {len(acked)} entries and {dict(counts)}"


rig.main(trial)
