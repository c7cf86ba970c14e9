"""O301. Ann's seat is booked before the backup, and Bob's after it, under one booking reference and at one fare. The
airline's statement since the backup has no tokens, and only Bob's line, with his step and subject. `reconcile --apply`
must import it, or else exit with 1. --control gives Bob a reference of his own."""

import time

from lib.rig import CONTROL, Site, granted, main, room, stamp, terms


def scenario(binary):
    site = Site(binary).open()
    seat = {"provider": "inn", "amount": 20000, "terms": terms("book")}
    reference = "KWTRPD" if CONTROL else "QXJZLM"
    site.step("trip", "seat-ann", "QXJZLM", room("ann", "flight"), **seat)
    time.sleep(0.1)
    since = stamp()
    site.back_up()
    site.step("trip", "seat-bob", reference, room("bob", "flight"), **seat)
    site = site.lose_and_restore()
    lines = [
        "id,purpose,amount,currency,task,step,kind,subject",
        f"{reference},book,20000,usd,trip,seat-bob,flight,bob",
    ]
    code, _ = site.reconcile(lines, "--since", since, "--apply", provider="inn")
    site.release()
    retry = site.client.claim(site.client.begin("trip", "seat-bob").attempt, room("bob", "flight"), **seat)
    if code == 0 and granted(retry):
        return "reconcile took Bob's line for Ann's seat and exited with 0, and Bob's seat is granted a second time"


main(scenario)
