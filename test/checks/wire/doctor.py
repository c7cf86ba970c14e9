"""Shows that check.py can fail. Each harm is done to copies of tasks that passed."""

import copy
from pathlib import Path

import check


def pick(ops, method, test=lambda op: True):
    return next(op for op in ops if op["m"] == method and "x" not in op and test(op))


def drop_events(ops, test):
    pages = [page for op in ops if op["m"] == "Snap" for page in op["history"]]
    gone = next(e["id"] for page in pages for e in page.get("events", ()) if test(e))
    for page in pages:
        page["events"] = [e for e in page.get("events", ()) if e["id"] != gone]


def stale_read(ops):
    last = pick(ops, "Snap")
    read = pick(ops, "DescribeTask", lambda op: op["r"].get("claims") != last["described"][0].get("claims"))
    read["s"], read["e"] = last["s"] - 2, last["s"] - 1


def refused_claim_landed(ops):
    claim_id = pick(ops, "Claim", lambda op: op["r"].get("granted") and "dry" not in op["q"])["q"]["claim_id"]
    for op in ops:
        if op["m"] == "Claim" and op["q"]["claim_id"] == claim_id:
            op.pop("r", None)
            op["x"] = "resource_exhausted"


def feed_skips(ops):
    gone = pick(ops, "Fed", lambda op: op["r"].get("paid") and op["reader"] == "quick")["r"]
    ops[:] = [
        op for op in ops if not (op["m"] == "Fed" and op["reader"] == "quick" and op["r"].get("id") == gone["id"])
    ]


HARMS = {
    "a commit is lost": lambda ops: drop_events(ops, lambda e: e.get("cause") == "COMMIT"),
    "an attempt's start is lost": lambda ops: drop_events(ops, lambda e: e["kind"] == "BEGAN"),
    "a finish is lost": lambda ops: drop_events(ops, lambda e: e.get("cause") == "FINISHED"),
    "a read is stale": stale_read,
    "a refused claim landed": refused_claim_landed,
    "the feed skips an entry": feed_skips,
    "a provider charged twice": lambda ops: ops.append(dict(pick(ops, "Made", lambda op: op["purpose"] == "CHARGE"))),
    "a budget is off by one": lambda ops: pick(ops, "GetTask")["r"]["budgets"][0].update(spent=1234567),
    "a replica differs": lambda ops: pick(ops, "Snap", lambda op: "entries" in op["entries"][0])["entries"][0][
        "entries"
    ][0].update(paid=1),
    "a retry is not told what it inherits": lambda ops: pick(
        ops, "Begin", lambda op: "inherited" in op["r"] and "reopen" not in op["q"]
    )["r"].pop("inherited"),
    "done has another result": lambda ops: pick(ops, "Begin", lambda op: op["r"].get("done"))["r"].update(
        result="other"
    ),
}


def main(folder):
    shared, caught_up = check.shared_ops(Path(folder))
    tasks = [(name, ops) for name, ops in check.read(Path(folder, "01.jsonl")).items() if name.startswith("exact")]
    sound = [(name, ops) for name, ops in tasks if not check.check_task(name, copy.deepcopy(ops), caught_up)[0]][:6]
    missed = 0
    for what, harm in HARMS.items():
        results = []
        for name, ops in copy.deepcopy(sound):
            try:
                harm(ops)
            except StopIteration:
                continue
            results.append(bool(check.check_task(name, ops, caught_up)[0]))
        print(f"{what}: caught in {sum(results)} of {len(results)}")
        missed += len(results) - sum(results)
    sums = [check.check_task(name, copy.deepcopy(ops), caught_up)[2] for name, ops in tasks]
    twins = [dict(s, name=f"{s['name']}-{n}") for s in sums for n in range(100)]
    said = {f[2] for f in check.check_shared([op for op in shared if op["m"] == "Account"], twins)[0]}
    for what in (
        "a grant passes a shared limit",
        "two tasks held one exclusive slot",
        "an account differs from its tasks",
    ):
        print(f"{what}: {'caught' if what in said else 'MISSED'}")
        missed += what not in said
    return 2 if missed else 0
