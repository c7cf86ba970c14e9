"""Random trips, each run twice: once undisturbed, and once through a backup, a loss, a restore, `reconcile --apply` and a retry.

    python3 twins.py SEED [TRIPS]

Each trip is at a random point when the backup is made, and at a later one when the cluster is lost. The providers' books of the twins must agree."""

import collections
import random

from pathlib import Path

from rig import Firm, Msg, contextlib, csv, main, stamp, sys, threading, time, together

SEED, TRIPS = map(int, ([*sys.argv[1:], "150"])[:2])


class Lost(BaseException):
    pass


def plan(r):
    style, loss = r.choice(["charge", "charge", "hold"]), r.choice(["list", "list", "cancel"])
    rest = r.random() < 0.5
    steps = [
        [("book", 300), ("pay", loss)]
        if style == "charge"
        else [("hold", 900), ("book", 300), ("capture", rest)] + [("release",)] * (not rest)
    ]
    for n in range(r.randint(1, 4)):
        steps.append(
            r.choice(
                [
                    [("refund", f"case-{n}", r.choice([20, 30, 7 + n]))],
                    [("refund", f"case-{n}", 11 + n)],
                    [("book", 400 + 50 * n), ("pay", loss)],
                    [("book", 400 + 50 * n), ("pay", loss)],
                    [("rebook", 410 + 50 * n), ("pay", loss)],
                    [("extra", f"x-{n}", 40 + n), ("surcharge", f"x-{n}", 40 + n)],
                    [("extra", f"x-{n}", 40 + n), ("pay", loss)],
                    [("extra", f"x-{n}", -25 - n), ("surcharge", f"x-{n}", -25 - n)],
                    [("pay", loss)] if style == "charge" else [("refund", "case-0", 5)],
                ]
            )
        )
    return steps


def scenario(binary):
    firm = Firm(binary)
    il, hotel, bank = firm.il, firm.hotel, firm.bank
    ROOM, PAY = il.Intent("lodging"), il.Intent("payment")

    def do(a, op, point):
        hooks = dict(before=point, after=point)
        match op:
            case ("book", price):
                hotel.call(
                    a, ROOM, purpose="book", amount=price, request=f"room-{price}", if_differs="keep_or_swap", **hooks
                )
            case ("rebook", price):
                hotel.call(
                    a, ROOM, purpose="book", amount=price, request=f"room-{price}", if_differs="replace", **hooks
                )
            case ("extra", key, n):
                hotel.call(a, ROOM, purpose="add", key=key, amount=n, **hooks)
            case ("pay", loss):
                bank.call(
                    a,
                    PAY,
                    purpose="charge",
                    needs=[ROOM],
                    amount=il.total,
                    request="card",
                    if_differs="replace",
                    on_loss=loss,
                    **hooks,
                )
            case ("hold", n):
                bank.call(a, PAY, purpose="hold", amount=n, request="hold", **hooks)
            case ("capture", rest):
                bank.call(a, PAY, purpose="capture", needs=[ROOM], amount=il.total, releases_rest=rest, **hooks)
            case ("release",):
                bank.call(a, PAY, purpose="release", **hooks)
            case ("refund", key, n):
                bank.call(a, PAY, purpose="refund", key=key, amount=n, **hooks)
            case ("surcharge", key, n):
                bank.call(a, PAY, purpose="add", key=key, amount=n, needs=[ROOM], **hooks)
        point()

    def run_steps(task, steps, first, point, ends):
        for n in range(first, len(steps)):
            try:
                ends[n] = "lost"
                firm.ledger.run(
                    task, f"s{n}", lambda a: [do(a, op, point) for op in steps[n]] and None, patience=12, lease=60
                )
                ends[n] = "done"
            except il.LedgerError as error:
                if gone.is_set() and point is not idle:
                    raise Lost from None
                ends[n] = f"{type(error).__name__}: {str(error)[:230]}"
            point()

    idle, backed_up, gone = lambda: None, threading.Event(), threading.Event()
    trips = []
    for i in range(TRIPS):
        r = random.Random(SEED * 100000 + i)
        trips.append(
            Msg(name=f"t{i}", steps=plan(r), r=r, points=0, ends={}, twin_ends={}, waits=threading.Semaphore(0))
        )

    def twin(t):
        run_steps("twin-" + t.name, t.steps, 0, lambda: t.update(points=t.points + 1), t.twin_ends)
        t.backup_at = t.r.randint(1, t.points - 1)
        t.loss_at = min(t.points, t.backup_at + t.r.randint(1, 8))

    together(twin, trips, 24)
    time.sleep(2)

    def first_life(t):
        seen = [0]

        def point():
            seen[0] += 1
            if seen[0] == t.backup_at:
                t.at_backup = hotel.story(t.name), bank.story(t.name)
                t.waits.release(), backed_up.wait()
            if seen[0] == t.loss_at:
                t.waits.release(), threading.Event().wait()  # Its worker has gone.

        with contextlib.suppress(Lost):
            run_steps(t.name, t.steps, 0, point, t.ends)
        t.waits.release(2)

    began = time.time()
    for t in trips:
        threading.Thread(target=first_life, args=[t], daemon=True).start()
    [t.waits.acquire() for t in trips]
    time.sleep(1)
    firm.back_up()
    firm.since = began  # So the statements have each call that was under way at the backup.
    backed_up.set()
    [t.waits.acquire() for t in trips]
    time.sleep(1)
    gone.set()
    firm.lose_and_restore()
    left = collections.defaultdict(list)
    for t in trips:
        t.at_loss, t.lost_in = (hotel.story(t.name), bank.story(t.name)), max(t.ends)
    for shop in hotel, bank:
        out = firm.folder / "out.csv"
        print(firm.reconcile(shop, "--out", out, "--bar-before", stamp(time.time()), show=False))
        lines = [line for line in shop.lines if line["at"] >= firm.since]
        for row in csv.DictReader(Path(out).read_text().splitlines()):
            if row["outcome"] != "done":
                line = lines[int(row["line"]) - 2] if row["line"] else {}
                left[row["task"] or line["task"]].append(
                    f"{shop.name} {line.get('purpose')} {line.get('amount')}: {row['verdict']}: {row['why']} {row['outcome']}"
                )
    firm.release()
    together(lambda t: run_steps(t.name, t.steps, t.lost_in, idle, t.ends), trips, 40)
    for prefix in "", "twin-":  # The queue delivers every job once more.
        together(lambda t: run_steps(prefix + t.name, t.steps, 0, idle, {}), trips, 40)
    time.sleep(3)
    counts = collections.Counter()
    for t in trips:

        def books(name):
            return (hotel.story(name), bank.story(name))

        def nets(name):
            return (hotel.net(name), bank.net(name))

        def listed(name):
            return [(c.intent.kind, c.state, c.loose_ends) for c in firm.ledger.get_task(name).open]

        def kinds(ends):
            return [end.split(":")[0] for end in ends.values()]

        ledgers = tuple(
            sum(e.paid for e in firm.ledger.entries(t.name) if e.kind == kind) for kind in ("lodging", "payment")
        )
        tags = ["MONEY"] * (nets(t.name) != nets("twin-" + t.name)) + ["CALLS"] * (
            books(t.name) != books("twin-" + t.name)
        )
        tags += (
            ["ENTRIES"] * (ledgers != nets(t.name))
            + ["ENDS"] * (kinds(t.ends) != kinds(t.twin_ends))
            + ["LISTED"] * (listed(t.name) != listed("twin-" + t.name))
        )
        tags += ["left"] * bool(left[t.name])
        counts[" ".join(tags) or "same"] += 1
        if tags:
            print(
                f"\n## {' '.join(tags)}: {t.name} lost in s{t.lost_in}, points {t.backup_at}-{t.loss_at}: {t.steps}\n  backup {t.at_backup}\n  loss   {t.at_loss}\n  end    {books(t.name)} {nets(t.name)}, entries {ledgers}"
                f"\n  twin   {books('twin-' + t.name)} {nets('twin-' + t.name)}\n  ends {t.ends} twin {kinds(t.twin_ends)}\n  listed {listed(t.name)} twin {listed('twin-' + t.name)}\n  left {left[t.name]}"
            )
    return counts["same"] != TRIPS and dict(counts)


main(scenario)
