#!/usr/bin/env python3
"""A protected tool is a generator, as a tool that streams its progress is. So its body has not run when it returns.

Right: the call fails, since an iterator is no receipt. The control's tool is a plain function."""

from contextlib import suppress

from lib.rig import CONTROL, main
from lib.worker import connect, send

import intentledger as il


def streaming(grant):
    yield send(grant)


def scenario(rig):
    told = {"trip": rig.ts("plain", "generator").expect("ended")["ok"]}
    room, terms = il.Intent("lodging"), {"currency": "usd", "request": lambda: {"trip": "python"}}
    tool = (lambda grant: send(grant)) if CONTROL else streaming
    book = il.protect(provider="hotel", intent=room, purpose="book", amount=300, **terms)(tool)

    @il.protect(provider="bank", intent=il.Intent("payment"), purpose="charge", needs=[room], amount=il.total, **terms)
    def pay(grant):
        return send(grant)

    with suppress(il.LedgerError):
        told["python"] = connect().run("python", "book", lambda _: [book(), pay()], requires=[room])
    if unbooked := [task for task, done in told.items() if done and not rig.shop.standing(task, "book")]:
        return f"{unbooked} have finished with no room, and {rig.shop.paid('python')} is paid for it"


main(scenario)
