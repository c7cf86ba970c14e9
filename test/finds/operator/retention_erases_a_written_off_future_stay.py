"""O311. A late booking for 150 days ahead cannot be undone, and is written off. `task standing` lists it. The
namespace's period must keep the task until that stay has ended. --control has the stay committed."""

import time

from lib.rig import CONTROL, Site, check, main, room, terms, within


def scenario(binary):
    site, day = Site(binary).open(partitions=1), int(time.time() // 86400) + 150
    stay = room("ann", first=day, end=day + 3)
    token = site.doubt("trip", "hotel", stay, provider="inn", amount=30000, terms=terms("book"))
    findings = [["barred"], ["exists", "--receipt", "H-1234"], ["kept"], ["kept", "--state", "duplicate"]]
    for i, finding in enumerate(findings[1:3] if CONTROL else findings):
        site.must("settle", "trip", token, "--note", f"call {i}", "--outcome", *finding)
    check(token in site.must("task", "standing", "trip", show=True), "the stay does not stand")
    site.step("idle", "pay", "ch_1")
    site.must("retention", "set", "3s", "--yes")
    check(within(60, lambda: site.erased("idle")), "the period erased nothing")
    if within(10, lambda: site.erased("trip")):
        return "the task was erased 150 days before a stay that stands in it"


main(scenario)
