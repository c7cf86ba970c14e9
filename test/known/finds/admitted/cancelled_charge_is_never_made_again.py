"""A step cancels a charge, crashes before it makes the new one, and its retry finishes with the trip unpaid.

The step swaps a paid room, and pays again only when its Finish is refused as UNFOUNDED. It cancels the old charge and
dies. Nothing is unfounded any more, so the retry repeats the swap and finishes.

Right: the retry cannot finish, or the trip is listed for a person. --control: it dies before it cancels the charge."""

from lib.rig import CONTROL, Lab, check, eventually, main, room, why

STAY, PAYMENT = room("Alice"), room("trip", "payment")


def undo_one(api):
    (chore,) = eventually(lambda: api.call("PollChores", provider="inn", wait_ms=500).chores, "a cancellation")
    api.call("Settle", findings=[dict(task="trip", token=chore.claim.token, chore_id=chore.id, outcome="CANCELLED")])


def scenario(binary):
    with Lab(binary) as cluster:
        api = cluster.found(partitions=1)
        api.book(api.begin("trip", "hotel").attempt, STAY, request=b"Harbour", amount=300, finish=True)
        charge = api.book(api.begin("trip", "pay").attempt, PAYMENT, needs=[dict(intent=STAY)], amount=300, finish=True)

        swap = dict(request=b"Station", amount=450, if_differs="IF_DIFFERS_SWAP")
        first = api.begin("trip", "change").attempt
        api.book(first, STAY, **swap)
        undo_one(api)
        check(why(api.answer("Finish", attempt=first)) == "UNFOUNDED", "the charge is not unfounded")
        if not CONTROL:
            api.answer("Resolve", attempt=first, token=charge, resolution="CANCEL")
            undo_one(api)

        retry = api.begin("trip", "change", takeover=True).attempt
        check(not why(api.claim(retry, STAY, **swap)), "the retry was not handed its room")
        if why(api.answer("Finish", attempt=retry)) or api.call("GetTask", task="trip").open:
            return None
        standing = [effect.claim.intent.kind for effect in api.call("GetStanding", task="trip").effects]
        return f"the retry finished, nothing is listed, and all that stands is {standing}"


main(scenario)
