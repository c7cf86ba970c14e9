"""One step pays with a card. Another step's call meets that payment, and the ledger says what to tell the model.

Right: that text does not have the first call's card number. Wrong: it quotes the request's first 160 characters.
--control: the number comes after those."""

import json

from lib.rig import CONTROL, Lab, check, main, room

CARD = "4242424242424242"


def scenario(binary):
    with Lab(binary) as cluster:
        api, payment = cluster.found(partitions=1), room("trip", "payment")
        request = json.dumps({"about": "x" * 200 if CONTROL else "a room", "card_number": CARD}).encode()
        api.book(api.begin("trip", "pay").attempt, payment, request=request, finish=True)
        answer = api.claim(
            api.begin("trip", "pay again").attempt, payment, request=b"a flight", if_differs="IF_DIFFERS_KEEP"
        )
        check(answer.differs and answer.advice, f"the second call got no advice: {answer}")
        if CARD in answer.advice:
            return f"the model is shown another call's card number: {answer.advice!r}"


main(scenario)
