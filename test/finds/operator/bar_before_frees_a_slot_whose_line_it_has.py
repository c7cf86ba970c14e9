"""O307. A charge is in doubt. The statement has its task, step, kind and amount, and quotes its token in groups, a form
that `claim show` and the console take. `--bar-before` must not free its slot. --control quotes the token as it is."""

import textwrap
import time

from lib.rig import CONTROL, PAYMENT, Site, granted, main, stamp, terms


def scenario(binary):
    site, since = Site(binary).open(), stamp()
    charge = {"provider": "bank", "amount": 30000, "terms": terms("charge")}
    token = site.doubt("trip", "pay", **charge)
    site.back_up()
    site = site.lose_and_restore()
    quoted = token if CONTROL else "-".join(textwrap.wrap(token, 4))
    lines = ["token,id,purpose,amount,task,step,kind", f"{quoted},ch_1,charge,30000,trip,pay,payment"]
    site.reconcile(lines, "--apply", "--since", since, "--bar-before", stamp())
    site.release()
    time.sleep(0.5)
    if granted(site.client.claim(site.client.begin("trip", "pay").attempt, PAYMENT, **charge)):
        return "the charge was barred though the statement has its line, and the retry is granted a second one"


main(scenario)
