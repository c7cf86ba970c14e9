"""A room of 300 with no currency counts on a card of 400 in dollars. An amendment of it is imported in euros. The room
must go on counting, so another trip's room of 400 must be OVER_BUDGET.

In the control the amendment is in dollars."""

import kit

ROOM = kit.intent("lodging", "ann", (1, 3))


def scenario(api):
    card, book = kit.card(api, 400), api.begin("trip", "book")
    room = api.make(book, ROOM, 300, terms={"currency": ""}, **card)
    api.must("Finish", attempt=book)
    change = {"follows": {"token": room, "how": "SUCCESSION_AMEND"}, "token": "A" * 20, "note": "by telephone"}
    terms = {"currency": "usd" if kit.CONTROL else "eur"}
    api.must("Review/Import", task="trip", step="call", intent=ROOM, provider="inn", amount=380, terms=terms, **change)
    used = api.used("card")
    other = kit.gist(api.claim(api.begin("other", "book"), ROOM, 400, **card))
    return other == "granted", f"{used} was used, and another 400 was {other}"


kit.main(scenario)
