"""The booking tool of trips.md, with the traveller's id as the subject. Two travellers' ids differ only in case, as a CRM's
can, and each books in a step of their own. naming.md folds such ids into one, and says that a name which is too broad
"causes a refusal". Under "swap" and "replace" it causes a cancellation.
Right: the first traveller keeps the room. The second gets one too, or is refused."""

import intentledger as il

from kit import Shop, control, name, outcome, play, refused, serving, show, verdict


def scenario(trip, if_differs, *requests):
    inn = Shop(f"{trip}-{if_differs}")
    ledger = serving(inn.provider())

    @il.protect(
        provider=inn.name, intent=lambda traveller: il.Intent("lodging", traveller), if_differs=if_differs, name="book"
    )
    def book(grant, traveller, hotel):
        return inn.act(grant.token, f"{hotel} for {traveller}")

    task = name(f"{trip}-{if_differs}")
    told = [
        outcome(lambda: ledger.run(task, f"request-{n}", lambda _: book(*asked))) for n, asked in enumerate(requests)
    ]
    return inn.standing(), told


def main():
    wrong = []
    for mode in ("swap", "replace"):
        rooms, told = scenario("one", mode, ("c7Qx", "Harbour"), ("c7Qx", "Station"))
        control(rooms == ["Station for c7Qx"], f"one traveller's {mode} left {rooms}, and gave {show(told)}")
        rooms, told = scenario("two", mode, ("c7Qx", "Harbour"), ("c7QX", "Station"))
        if "Harbour for c7Qx" not in rooms or rooms != [got for got in told if not refused(got)]:
            wrong.append(f"under {mode}, {rooms} stands; told {show(told)}")
    verdict(not wrong, ". ".join(wrong) or "the first traveller keeps the room")


play(main)
