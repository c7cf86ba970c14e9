"""Reads the hub's record. All times are the hub's.

A request's "inv" is recorded before it is sent, and its "ret" after it came back, so ret < inv is real-time order."""

import collections
import json
import math

BOUNDS = {"look": 20, "late": 1}
OF_THE_RUN = "stop", "kill", "exit", "drain", "drained", "left", "fin", "fault", "whole", "no_majority", "majority"


def load(path):
    """Returns each task's events by their kind, and the events of the whole run."""
    tasks = collections.defaultdict(lambda: collections.defaultdict(list))
    run, ops, owners, unplaced = collections.defaultdict(list), {}, {}, []
    with open(path) as lines:
        for e in map(json.loads, lines):
            if e["k"] == "inv":
                ops[e["id"]] = e | dict(t1=math.inf, err="pending")
                tasks[e["task"]]["op"].append(ops[e["id"]])
            elif e["k"] == "ret":
                ops[e["id"]].update(t1=e["t"], err=e.get("err", ""), v=e.get("v"), msg=e.get("msg"), tb=e.get("tb"))
            elif e["k"] in OF_THE_RUN:
                run[e["k"]].append(e)
            elif task := e.get("task") or (e.get("req") or {}).get("task"):
                owners[e.get("token")] = task
                tasks[task][e["k"]].append(e)
                owners.update((row[4], task) for row in e.get("hist", ()))
            else:
                unplaced.append(e)
    for e in unplaced:
        (tasks[owners[e["token"]]] if e["token"] in owners else run)[e["k"]].append(e)
    for e in run["left"]:
        for listed in e["claims"] or []:
            tasks[listed["claim"]["task"]]["waiting"].append(listed)
    return tasks, run


def grouped(events, key):
    groups = collections.defaultdict(list)
    for e in events:
        groups[e[key]].append(e)
    return groups


class Task:
    """One task's events, looked up in the ways that the checks share, and the complaints about it."""

    def __init__(self, events, run, counts):
        self.events, self.run, self.counts, self.complaints = events, run, counts, []
        self.settings, self.last = events["task"][0], events["final"][0]
        self.erased, self.closure = self.last["err"] == "CLOSED", (self.last["desc"] or {}).get("closure")
        self.effects = [effect[:2] for effect in self.last["effects"]]
        self.listed = {claim["token"]: claim for claim in (self.last["get"] or {}).get("open", [])}
        self.ops, self.checks = events["op"], grouped(events["p_check"], "token")
        self.grants, self.made, self.gone, self.called = (
            {e["token"]: e for e in events[kind]} for kind in ("grant", "p_act", "p_cancel", "called")
        )
        self.begun, self.starts, self.ends, self.finishing = (
            {e["aid"]: e for e in events[kind]} for kind in ("begun", "start", "end", "finishing")
        )
        self.results = grouped((e for e in events["end"] if "err" not in e), "step")
        self.stands = self.made.keys() - self.gone.keys()
        self.closed_at = min((o["t1"] for o in self.answered("close")), default=math.inf)

    def complain(self, kind, *details):
        self.complaints.append((kind, self.settings["task"], *details))

    def answered(self, *names):
        return [o for o in self.ops if o["op"] in names and not o["err"]]

    def until(self, effect):
        return self.gone[effect["token"]]["t"] if effect["token"] in self.gone else math.inf

    def late(self, effect):
        """Whether it broke its provider's bound, and was never committed."""
        token = effect["token"]
        took = effect["t"] - self.grants.get(token, effect)["t"]
        return took > BOUNDS.get(effect["p"], math.inf) and not any(e[0] == token for e in self.effects)

    def fenced_at(self, attempt):
        """By when the attempt was surely superseded."""
        later = (b["t"] for b in self.begun.values() if b["step"] == attempt["step"] and b["epoch"] > attempt["epoch"])
        return min([*later, self.closed_at])
