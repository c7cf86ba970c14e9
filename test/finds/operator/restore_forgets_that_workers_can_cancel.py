"""O310. One of a hotel's workers can cancel, and another only checks. After a restore, the second happens to poll
first. A close must still have the room cancelled, since the first polled under ten minutes ago.
--control restarts all nodes in place of the restore."""

import time

from lib.rig import CONTROL, Site, main, room, terms


def scenario(binary):
    site = Site(binary).open()
    site.client.call("PollChores", provider="inn", wait_ms=500)
    site.client.call("PollChores", provider="inn", wait_ms=500, cannot_cancel=True)
    site.step("trip", "hotel", "H-1234", room("ann"), provider="inn", amount=30000, terms=terms("book"))
    site.back_up()
    if CONTROL:
        site.kill()
        site.start()
        site.await_whole()
    else:
        site = site.lose_and_restore()
        site.release()
    site.client.call("PollChores", provider="inn", cannot_cancel=True)
    time.sleep(1)
    site.must("task", "close", "trip", "--cancel", "--note", "the traveller is ill", "--no-wait", show=True)
    if not site.client.call("PollChores", provider="inn", wait_ms=10000).chores:
        site.tool("claims")
        return "the room counts as one that the hotel will not undo, and the worker that can cancel never gets it"


main(scenario)
