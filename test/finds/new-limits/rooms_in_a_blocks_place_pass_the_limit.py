"""A block of rooms of 4,000 fills a card. It is cancelled for a replacement, whose step then stops. Sixty sub-agents
each claim a room of 100 in its place, and their calls are under way at once. Only forty fit the card.

In the control there was no block."""

import kit


def scenario(api):
    card = kit.card(api, 4000)
    if not kit.CONTROL:
        api.must("Release", attempt=kit.vacate(api, "trip", kit.intent("lodging", "", (1, 3)), 4000, **card))
    told = [
        kit.gist(api.claim(api.begin("trip", f"room-{n}"), kit.intent("lodging", f"guest-{n}", (1, 3)), 100, **card))
        for n in range(60)
    ]
    granted = told.count("granted")
    return granted > 40, f"{granted} rooms of 100 were granted, and {api.used('card')} of 4000 is used"


kit.main(scenario)
