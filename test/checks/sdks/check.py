"""Judges the hub's record, and then doctored copies of it."""

import collections
import gc
import json

import contests
import doctor
import mails
import promises
import sales
from record import Task, load

SDKS = "pysync", "pyasync", "ts", "go"
# For each second of load. With less, the record has shown too little.
LEAST = {
    "tasks": 2,
    "acknowledged commits and adoptions": 3,
    "reads": 10,
    "claims that fell in doubt": 0.2,
    "zombie commits tried": 0.02,
    "requests begun with no majority": 0.1,
    "mails: assumed calls": 0.1,
    "sales whose money is exact": 0.5,
    **{f"grants to {sdk}": 1 for sdk in SDKS},
    **{f"cancellations by {sdk}": 0.02 for sdk in SDKS},
}


def sdk_of(event):
    return event["w"].split("/")[1].split("-")[0]


def judge(name, events, run, totals):
    if not events["final"] or events["final"][0]["err"] not in ("", "CLOSED"):
        return [("unreadable at the end", name)]
    counts = collections.Counter()
    task = Task(events, run, counts)
    counts["tasks"] += 1
    counts.update(f"grants to {sdk_of(e)}" for e in events["grant"])
    counts.update(f"cancellations by {sdk_of(e)}" for e in events["cancel_chore"])
    counts.update(f"settled by a person at {e['p']}" for e in events["person"])
    of_bookings = promises.CHECKS_OF_BOOKINGS + (sales if task.settings.get("sale") else contests).CHECKS
    for check in promises.CHECKS + (mails.CHECKS if task.settings.get("mail") else of_bookings):
        check(task)
    prefix = "mails: " if task.settings.get("mail") else ""  # Mails make up for no shortage of bookings.
    totals.update({prefix + what: count for what, count in counts.items()})
    return task.complaints


def main(path):
    gc.disable()
    (tasks, run), counts = load(path), collections.Counter()
    complaints = [complaint for name, events in tasks.items() for complaint in judge(name, events, run, counts)]
    complaints += [("a worker exited by itself", e["w"], e["rc"]) for e in run["exit"] if e["rc"] != -9]
    complaints += [("cancel of an effect that never happened", e["token"]) for e in run["p_cancel_unknown"]]
    seconds = run["drain"][0]["t"] - min(events["task"][0]["t"] for events in tasks.values())
    complaints += [("too few", what, counts[what]) for what, rate in LEAST.items() if counts[what] < rate * seconds]
    counts.update("node fault: " + e["name"] for e in run["fault"])
    counts.update(f"worker fault: {e['k']} {sdk_of(e)}" for e in run["kill"] + run["stop"])
    for what, count in sorted(counts.items()):
        print(f"{count:8} {what}")
    kinds = collections.Counter()
    for kind, *details in complaints:
        kinds[kind] += 1
        if kinds[kind] <= 4:
            print("BROKEN:", kind, *details)
    faulty = {name for _, name, *_ in complaints}
    sound = {name: events for name, events in tasks.items() if name not in faulty}
    missed = doctor.main(sound, lambda name, events, run: judge(name, events, run, collections.Counter()), run)
    print(f"{len(complaints)} complaints {dict(kinds)}, and {missed} forgeries were missed")
    return int(bool(complaints or missed))


def show(path, name):
    for e in sorted((e for events in load(path)[0][name].values() for e in events), key=lambda e: e.get("t", 1e99)):
        history = e.pop("hist", ())
        print(json.dumps(e), *(" ".join(row) for row in history), sep="\n")
