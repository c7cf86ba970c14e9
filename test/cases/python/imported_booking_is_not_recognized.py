"""A booking is imported with the columns of backup.md's example, which has no request. Its job then runs with the very same
arguments: with the default `if_differs`, and with the "swap" and "replace" of trips.md.
Right: the imported booking stands, and no other is made. The job is handed it, or is refused.
An import that insists on the request is fine."""

import intentledger as il

from kit import Shop, cli, control, name, outcome, play, refused, serving, show, verdict


def scenario(if_differs, request=None):
    label = f"{if_differs}-{len(request or '')}"
    inn, trip = Shop(label), name(label)
    ledger = serving(inn.provider())
    # A token of the right form, as one that a restore has forgotten.
    token = ledger.run(
        f"{trip}-elsewhere",
        "hotel",
        lambda a: a.perform(il.Intent("lodging"), lambda g: 1, provider=inn.name, request="room").token,
    )
    inn.act(token, "H-1234", 30000)

    @il.protect(provider=inn.name, intent=il.Intent("lodging"), amount=30000, if_differs=if_differs, name="book_hotel")
    def book_hotel(grant, hotel):
        return inn.act(grant.token, "H-9999", 30000)

    row = ["import", "--task", trip, "--step", "hotel", "--kind", "lodging", "--provider", inn.name, "--token", token]
    row += ["--receipt", '"H-1234"', "--amount", "30000"]
    if request or cli(*row)[0]:
        control(not cli(*row, "--request", request or EXACT)[0], "the import failed")
    told = outcome(lambda: ledger.run(trip, "hotel", lambda _: book_hotel("Harbour")))
    return type(told).__name__ if refused(told) else told, inn.ever(), inn.standing()


EXACT, RIGHT = '{"hotel":"Harbour"}', ("H-1234", ["H-1234"], ["H-1234"])


def main():
    seen = scenario("swap", EXACT)
    control(seen == RIGHT, f"with the request as the SDK stores it: {seen}")
    seen = {choice: scenario(choice) for choice in ("refuse", "swap", "replace")}
    spaced = scenario("swap", '{"hotel": "Harbour"}')
    verdict(
        all(got[1:] == RIGHT[1:] for got in seen.values()),
        f"told, booked and standing: {seen}. Not judged: a request with a space in its JSON gave {show(spaced)}",
    )


play(main)
