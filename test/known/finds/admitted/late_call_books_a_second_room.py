"""A worker dies with its call on the way to a lookup provider, and the call lands after the provider's stated bound.

Right: one room stands. Wrong: the claim was voided at the bound and a retry has booked, so two stand until a recheck.
--control: the call lands within the bound."""

from lib.rig import CONTROL, Lab, eventually, granted, main, room


def scenario(binary):
    with Lab(binary) as cluster:
        api, rooms = cluster.found(partitions=1), set()
        api.set_provider(name="lookup", late_call_bound_ms=1000)
        dead = api.begin("trip", "hotel").attempt
        on_the_way = api.grant(dead, room("Alice"), provider="lookup")
        if CONTROL:
            rooms.add(on_the_way)
        retry = api.begin("trip", "hotel", takeover=True).attempt

        def resolved():
            for chore in api.call("PollChores", provider="lookup", wait_ms=300).chores:
                outcome = "EXISTS" if on_the_way in rooms else "ABSENT"
                finding = dict(task="trip", token=on_the_way, chore_id=chore.id, outcome=outcome)
                return api.call("Settle", findings=[finding]).claims[0].state != "IN_DOUBT"

        eventually(resolved, "the claim to be resolved", 30)
        if granted(answer := api.claim(retry, room("Alice"), provider="lookup")):
            rooms.add(answer.claim.token)
            api.call("Commit", attempt=retry, token=answer.claim.token, finish=True)
        rooms.add(on_the_way)
        if len(rooms) > 1:
            return "two rooms stand in one slot"


main(scenario)
