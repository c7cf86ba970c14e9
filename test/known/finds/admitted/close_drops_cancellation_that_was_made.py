"""A worker cancels a room for a replacement, and dies before it answers. The task is then closed, keeping its effects.

Right: the cancellation is offered again, and the room ends as cancelled.
Wrong: the room, which is gone, stays COMMITTED.
--control: the task is not closed."""

from lib.rig import CONTROL, Lab, check, eventually, main, room, why, within


def scenario(binary):
    with Lab(binary) as cluster:
        api = cluster.found(partitions=1)
        stay = api.book(api.begin("trip", "hotel").attempt, room("ann", first=3, end=6), finish=True)
        replace = dict(token=stay, how="SUCCESSION_REPLACE")
        asked = api.claim(api.begin("trip", "move").attempt, room("ann", first=4, end=7), follows=replace)
        check(why(asked) == "UNRESOLVED", "setting up: the cancellation did not begin")

        def chores():
            return api.call("PollChores", provider="inn", wait_ms=500).chores

        def answered_again():
            for chore in chores() or []:
                finding = dict(task="trip", token=stay, chore_id=chore.id, outcome="CANCELLED")
                api.call("Settle", findings=[finding])
            return api.effects("trip")[-1].claim.state == "COMPENSATED"

        eventually(chores, "the cancellation")
        if not CONTROL:
            api.call("Review/CloseTask", task="trip", note="the trip stays as it is")
        if not within(45, answered_again):
            return f"the cancelled room is {api.effects('trip')[-1].claim.state}, and no worker is asked again"


main(scenario)
