"""A booking call hangs for good in a live worker, and so do the look-ups. No retry comes. An operator follows review.md.
Right: other tasks go on, the call is listed, `fence` and `settle` free the task, and each trip has one room."""

import json
import re
import time

import intentledger as il

from kit import Shop, child, cli, control, flag, flagged, name, outcome, play, serving, show, until, verdict

inn = Shop("inn")


def book(ledger, trip, hotel, call=None):
    call = call or (lambda grant: inn.act(grant.token, hotel))
    work = lambda a: a.perform(il.Intent("lodging"), call, provider=inn.name, request=hotel, if_differs="keep").receipt
    return ledger.run(name(trip), "hotel", work)


def hang(trip, acts):
    def call(grant):
        if acts == "True":
            inn.act(grant.token, f"{trip} first")
        flag(trip)
        time.sleep(999)

    book(il.Ledger(), trip, f"{trip} first", call)


def search(claim):
    time.sleep(999)


def listed():
    text = cli("claims", "--provider", inn.name)[1]
    return re.findall(r"^(\w{20}) .*\n\s+task\s+(\S+), attempt (\S+)", text, re.M)


def main():
    ledger = serving(inn.provider(check=il.checks.lookup(search)))
    began, workers = time.monotonic(), [child(hang, "acted", True), child(hang, "lost", False)]
    control(until(lambda: flagged("acted") and flagged("lost")), "the calls were not made")
    control(book(ledger, "other", "other") == "other", "another trip was held up")

    until(lambda: time.sleep(1) or len(listed()) == 2, 90)
    stuck, seen = listed(), time.monotonic() - began
    codes = [cli("fence", task, attempt, "--note", "it hangs")[0] for _, task, attempt in stuck]
    for worker in workers:
        worker.kill()
    for token, task, _ in stuck:
        found = ["exists", "--receipt", json.dumps(inn.find(token))] if inn.find(token) else ["barred"]
        codes.append(cli("settle", task, token, "--note", "looked by hand", "--outcome", *found)[0])
    told = [outcome(lambda: book(ledger, trip, f"{trip} second")) for trip in ("acted", "lost")]
    right = told == ["acted first", "lost second"] and sorted(inn.standing()) == [*told, "other"]
    verdict(
        right and codes == [0] * 4,
        f"listed after {seen:.0f} s; exits {codes}; told {show(told)}; rooms {inn.standing()}",
    )


play(main)
