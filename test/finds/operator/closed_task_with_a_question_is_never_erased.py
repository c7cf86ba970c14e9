"""O312. A step asks a person, who never answers, and the task is closed. Nobody can answer now, so the namespace's
period must erase it. --control asks nothing."""

from lib.rig import CONTROL, Site, check, main, within


def scenario(binary):
    site = Site(binary).open(partitions=1)
    attempt = site.client.begin("trip", "pay").attempt
    if not CONTROL:
        site.client.call("PauseTurn", attempt=attempt, key="chat", memo=b"the conversation so far")
    site.client.call("Release", attempt=attempt)
    site.must("task", "close", "trip", "--cancel", "--note", "no answer", show=True)
    site.step("idle", "pay", "ch_1")
    site.must("retention", "set", "3s", "--yes")
    check(within(60, lambda: site.erased("idle")), "the period erased nothing")
    if not within(30, lambda: site.erased("trip")):
        site.tool("retention", "set", "3s")
        site.tool("claims")
        return "the closed and settled task is still there after ten periods, and nothing lists it"


main(scenario)
