"""Two rooms of 300 fill a card of 600. A step cancels the first for a replacement, and then replaces the second by one
stay of 600 for all the nights. The task must keep 600, and a stay of 900 must be OVER_BUDGET.

In the control the first room is simply cancelled."""

import kit

FIRST, SECOND, BOTH = (kit.intent("lodging", "ann", nights) for nights in ((1, 3), (3, 5), (1, 5)))


def scenario(api):
    card, book = kit.card(api, 600), api.begin("trip", "book")
    first, second = (api.make(book, room, 300, **card) for room in (FIRST, SECOND))
    api.must("Finish", attempt=book)
    change = api.begin("trip", "change")
    if kit.CONTROL:
        api.resolve(change, first, "CANCEL")
    else:
        api.claim(change, FIRST, 300, **card, **kit.REPLACE)
    api.settle(api.chore(), "CANCELLED")
    merged = {"follows": {"token": second, "how": "SUCCESSION_REPLACE"}, **card}
    if kit.gist(api.claim(change, BOTH, 600, **merged)) == "OVER_BUDGET":
        return True, "the stay of 600 was refused its own shares"
    api.settle(api.chore(), "CANCELLED")
    kept = api.used("card")
    dearer = kit.gist(api.claim(change, BOTH, 900, **merged))
    return kept > 600 or dearer == "granted", f"{kept} of 600 was kept, and a stay of 900 was {dearer}"


kit.main(scenario)
