"""A step books the Ritz, replaces it with the Savoy, tests a card by a hold and its release, and fails.

Right: the first retry with the same calls finishes. It makes no call, and leaves nothing held or listed.
If the release is a stated rollback, a retry that wants the hold anew must get it.
The control leaves out the release."""

from kit import CONTROL, FAIL, main, shop


def scenario(rig):
    worker = rig.worker("python")
    calls = [shop.book("ritz", 300), shop.book("savoy", 450, if_differs="replace"), shop.card("hold", 900)]
    release = [] if CONTROL else [shop.card("release")]
    rollback = [] if CONTROL else [shop.card("release", rollback=True)]
    for trip, first_ending, ending, anew in ("tests", release, release, []), ("keeps", rollback, [], ["hold"]):
        worker.run(trip, "arrange", *calls, *first_ending, FAIL)
        sends = len(rig.shop.sends)
        finished = worker.run(trip, "arrange", *calls, *ending)["ok"]
        new = [call["purpose"] for call in rig.shop.sends[sends:]]
        rooms = [sale["what"] for sale in rig.shop.standing(trip, "book")]
        end = finished, rooms, rig.shop.paid(trip, "held"), len(rig.listed(trip))
        if end != (True, ["savoy"], 0 if ending else 900, 0) or (new and (CONTROL or new != anew)):
            return f"a retry that {trip} the hold made the calls {new}; finished, rooms, held, listed: {end}"


main(scenario)
