"""O314. After a restore, imports put one card over its limit and two trips in one exclusive slot. Before the release,
`account list --troubled` must list them, or say that it cannot tell yet. --control releases the hold first."""

import time

from lib.rig import CONTROL, Site, main


def scenario(binary):
    site = Site(binary).open()
    site.must("account", "set", "card", "--limit", 50000, "--currency", "usd")
    site.back_up()
    site = site.lose_and_restore()
    rows = [f"trip-{i},lodging,ann,30000,usd,card,yes" for i in (1, 2)]
    file = site.sheet("task,kind,subject,amount,currency,accounts,exclusive", *rows)
    site.must("import", "--file", file, "--provider", "inn")
    if CONTROL:
        site.release()
    time.sleep(8)
    code, said = site.tool("account", "list", "--troubled")
    return code == 0 and f"600 of 500 is used and two trips hold one slot, and it exits with 0: {said}"


main(scenario)
