"""One node of three is down. The clocks of the others go 8 days back, tasks are closed with a week's retention, and
the clocks are put right. The third node comes back, on its own disk and with a right clock.

Right: every task still lists its booking. --control: the third node stays up, and its clock is wrong with the
others'."""

import time

from lib.rig import CONTROL, DAY, Clocked, close_some, erased, play, say, within


def scenario(binary):
    with Clocked(binary) as c:
        c.found(partitions=6)
        away, rest = c.nodes[2], c.nodes if CONTROL else c.nodes[:2]
        if not CONTROL:
            c.stop(away)
        for node in rest:
            c.clock(node, wall=-8 * DAY)
        time.sleep(4)
        api = c.api(nodes=rest)
        tasks = close_some(api, 30)
        for node in rest:
            c.clock(node, wall=0)
        time.sleep(6)
        say("erased before the third node is back:", len(erased(api, tasks)))
        if not CONTROL:
            c.start(away)
        c.await_whole()
        if within(30, lambda: erased(api, tasks)):
            time.sleep(3)
            gone = erased(api, tasks)
            say(api.answer("ListEffects", task=gone[0]))
            return [f"{len(gone)} of {len(tasks)} tasks were erased within a minute of their close, a week early"]


play(scenario)
