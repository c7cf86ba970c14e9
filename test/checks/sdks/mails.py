"""Judges the tasks of plain calls, at providers with no check. The record knows which tools ran, and what reached the provider."""

from record import grouped

# For so long after a try began, its worker may still have had to tell the ledger that its call was not made.
TELLING_TAKES = 120


def once(task):
    for to, sent in grouped((e | e["req"] for e in task.made.values()), "to").items():
        if len(sent) > 1:
            task.complain("P2 one person was mailed twice", to)


def had_a_death(task, step):
    tries = [e for e in task.starts.values() if e["step"] == step]
    return any(e["w"] == end["w"] and end["t"] < e["t"] + TELLING_TAKES for e in tries for end in task.run["exit"])


def assumed_only_if_it_left(task):
    assumed = {row[4] for row in task.last["hist"] if row[1] == "ASSUMED"}
    refused, states = {e["token"] for e in task.events["p_said_no"]}, dict(task.effects)
    for token, _, _, step, *_ in task.last["effects"]:
        task.counts["assumed calls"] += token in assumed
        if states[token] != "committed" or token in task.made:
            continue
        if token not in assumed:
            task.complain("committed but never happened", token)
        elif token in task.grants and token not in refused:
            task.counts["assumed calls that left, and never arrived"] += 1
        elif had_a_death(task, step):
            task.counts["assumed calls whose worker died before it sent or declined"] += 1
        else:
            task.complain("P5 a call that was never sent, or was declined, is assumed", token)


def nothing_is_left_out(task):
    for step in task.last["open"]:
        task.complain("step never ended", step)
    standing = [e for e in task.last["effects"] if dict(task.effects)[e[0]] == "committed"]
    for step, people in task.settings["people"].items():
        if sum(e[3] == step for e in standing) < len(people) and not task.listed:
            task.complain("a mail is missing, and nothing is listed", step)
    for token in task.made.keys() - {e[0] for e in standing}:
        task.complain("stands at the provider, unknown to the ledger", token)
    for e in task.events["person"]:
        task.counts["calls left to a person whose tool never ran"] += e["token"] not in task.grants


CHECKS = once, assumed_only_if_it_left, nothing_is_left_out
