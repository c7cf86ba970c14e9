"""Compares what the agents were told with the provider's books, the standby, and the restored backup."""

import collections
import copy
import json
from collections.abc import Iterator
from pathlib import Path

PASSING = "TimeoutError", "Unavailable", "Fenced", "Busy", "Unresolved", "NotPerformed"


def events(folder: Path) -> list[dict]:
    return [json.loads(line) for line in (folder / "record.jsonl").read_text().splitlines()]


def complaints(record: list[dict], switched: dict, restored: dict, backup_time: float) -> Iterator[tuple]:
    sold = collections.defaultdict(list)
    for e in record:
        if e["k"] == "sold":
            sold[e["task"]].append([e["kind"], "COMMITTED", e["token"], e["receipt"]])
    for task, effects in switched.items():
        if [effect[0] for effect in sold[task]] != ["lodging", "payment"]:
            yield "not one room and one payment", task
        elif sold[task][0][3]["amount"] != sold[task][1][3]["amount"]:
            yield "paid another amount", task
        if effects != sold[task]:
            yield "the standby differs from the books", task
        if restored[task] != effects[: len(restored[task])]:
            yield "the backup has what the standby lacks", task
    for e in record:
        if e["k"] == "told":
            effect = [e["kind"], "COMMITTED", e["receipt"]["token"], e["receipt"]]
            if effect not in sold[e["task"]]:
                yield "told of what was not sold", e["task"]
            if e["t"] < backup_time and effect not in restored[e["task"]]:
                yield "the backup lacks an acknowledged write", e["task"]
        elif e["k"] == "stuck" or (e["k"] == "error" and e["error"] not in PASSING):
            yield "a step could not go on", e["task"], e.get("error"), e.get("text")


def forgeries(sound: tuple) -> Iterator[tuple[str, tuple]]:
    told, sale = (next(e for e in sound[0] if e["k"] == kind) for kind in ("told", "sold"))
    for complaint, forge in {
        "not one room and one payment": lambda record, *_: record.append(sale),
        "the standby differs from the books": lambda _, switched, *__: switched[told["task"]].pop(),
        "the backup lacks an acknowledged write": lambda _, __, restored, ___: restored[told["task"]].clear(),
        "told of what was not sold": lambda record, *_: record.append(told | dict(receipt=dict(token="other"))),
    }.items():
        forge(*(forged := copy.deepcopy(sound)))
        yield complaint, forged


def main(folder: Path) -> int:
    names = "switched.json", "restored.json", "backup-time"
    sound = events(folder), *(json.loads((folder / name).read_text()) for name in names)
    counts = collections.Counter(f"{e['by']} {e['k']} {e.get('error', '')}".strip() for e in sound[0])
    print(len(sound[1]), "trips;", dict(sorted(counts.items())))
    found = list(complaints(*sound))
    for complaint in found[:20]:
        print("BROKEN:", *complaint)
    missed = [kind for kind, forged in forgeries(sound) if kind not in [c[0] for c in complaints(*forged)]]
    print(len(found), "complaints; forgeries that were missed:", missed)
    return int(bool(found or missed))


def show(folder: Path, task: str) -> None:
    print(*(json.dumps(e) for e in events(folder) if e.get("task") == task), sep="\n")
