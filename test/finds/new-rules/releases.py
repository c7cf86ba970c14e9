"""releases.py SEED TRIPS BEFORE AFTER [--mixed] runs the same random trips on two programs, and prints where they first differ.

With --mixed the second cluster keeps one node of BEFORE, so nothing should differ. It exits with 1 if a node has died."""

import collections
import random
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "core" / "lib"))
from plain import encoded, gist, intent, lab, state
from story import FLIGHT, FOR_ROOMS, PAY, Client, Story, token

PAYERS = PAY, PAY, PAY, intent("payment", "ann"), intent("payment", "bob")
STAYS = [intent("lodging", "ann", nights) for nights in ((1, 4), (1, 4), (1, 4), (1, 5), (2, 5))]


def draw(rng):
    pick = rng.choice
    how = dict(differs=pick(["REPLACE", "REPLACE", "SWAP", "REFUSE"]))
    needs, payer, stay = dict(needs=pick([FOR_ROOMS, FOR_ROOMS, []])), pick(PAYERS), pick(STAYS)
    calls = [
        (stay, pick([300, 450, 210]), "BOOK", how | dict(budget="b")),
        (payer, pick([300, 450, 150]), "CHARGE", how | needs),
        (payer, pick([20, 80]), "REFUND", dict(key=pick("xyz"))),
    ] * 2 + [
        (FLIGHT, 200, "BOOK", dict(budget="b")),
        (payer, 500, "HOLD", how | needs),
        (payer, 300, "CAPTURE", needs | dict(releases_rest=pick([True, False]))),
        (payer, 0, "RELEASE", {}),
        (payer, pick([100, -40]), "ADD", dict(key=pick("mn"))),
        (stay, 100, "ADD", dict(key=pick("mn"), of="room", releases_rest=True)),
    ]
    moves = [("call", pick(["made"] * 8 + ["declined", "pending"]), *call) for call in calls]
    moves += [("cancel", pick(["lodging", "payment", "payment"]))] * 2
    moves += [(pick(["ENDED", "ENDED", "UNDO_FAILED", "CONFIRMED", "by hand"]), rng.randrange(3))] * 2
    return pick(moves), pick(["finish"] * 4 + ["go on", "go on", "release", "die"])


def trip(addrs, name):
    rng, t, made, said = random.Random(name), Story(Client(addrs), name, ""), [], []
    t.own_provider(pending_check_ms=3_000_000)
    t.of_task("SetTask", budgets=dict(b=800))
    made.append(("lodging", t.step("first", STAYS[0], 300, budget="b")))

    def last(kind):
        return next((each for its, each in reversed(made) if its == kind), made[0][1])

    def through(ask):
        answer = ask()
        if not any(state(c) == "CANCELLING" for c in t.of_task("GetTask").get("open", ())):
            return answer
        t.work("CANCEL", "CANCELLED")
        return through(ask)

    def call(end, slot, amount, purpose, fields):
        wish = t.wish(slot, amount, purpose, **fields | ({"of": last("lodging")} if "of" in fields else {}))
        if gist(answer := through(lambda: t.act("Claim", **wish))) != "granted":
            return gist(answer)
        made.append((slot["kind"], token(answer)))
        if end == "declined":
            t.act("Fail", token=token(answer), declined=True)
        else:
            t.act("Commit", token=token(answer), receipt=encoded(f"id{len(made)}"), pending=end == "pending")
        return f"granted {answer['claim']['part'].get('amount', 0)}"

    def make(verb, *args):
        if verb == "call":
            return call(*args)
        if verb == "cancel":
            return gist(through(lambda: t.resolve(last(*args), "CANCEL")))
        part = made[-1 - args[0] % len(made)][1]
        if verb == "by hand":
            return gist(t.report(part, "CONFIRMED", "REFUND", f"hand{len(said)}", amount=33))
        return gist(t.report(part, verb))

    step = 0
    t.begin("0")
    for _ in range(12):
        move, then = draw(rng)
        told = make(*move)
        through(dict)
        end = gist(t.act(then.title())) if then in ("finish", "release") else ""
        said.append((move, then, (told, end, *t.money(), *t.listed())))
        step += then == "finish"
        if then != "go on" and "attempt" not in (began := t.try_begin(str(step))):
            step += 1
            t.begin(str(step))
        elif then != "go on":
            t.attempt = began["attempt"]
    return said


def run(program, keeps=None):
    with lab.Lab(Path(program)) as cluster, ThreadPoolExecutor(12) as pool:
        cluster.nodes[2].binary = keeps and Path(keeps)
        cluster.found(6)
        said = list(pool.map(lambda n: trip(cluster.addrs, f"{sys.argv[1]}-{n}."), range(int(sys.argv[2]))))
        cluster.expect_alive()
        return said


differences = collections.defaultdict(list)
for before, after in zip(run(sys.argv[3]), run(sys.argv[4], "--mixed" in sys.argv and sys.argv[3]), strict=True):
    if before != after:
        n = next(n for n in range(len(before)) if before[n] != after[n])
        (move, _, was), now = before[n], after[n][2]
        kind = move[4] if move[0] == "call" else move[0], was[0][:7], now[0][:7], was[1] == now[1]
        differences[*kind, frozenset(was[4:]) ^ frozenset(now[4:])].append((before[: n + 1], now))
for kind, trips in differences.items():
    moves, now = min(trips, key=lambda each: len(each[0]))
    print(len(trips), "like", kind, *(f"\n   {move}" for move in moves), "\n   but now", now)
print(sum(map(len, differences.values())), "differ")
