"""A provider's statement has dates as 20300503, and is imported. The agent's retry then asks for the same nights.
Right: the row is refused, or the room is not booked again."""

import datetime

import intentledger as il

from kit import DIR, Shop, cli, control, name, outcome, play, serving, show, verdict


def scenario(trip, first, end):
    inn = Shop(trip)
    ledger = serving(inn.provider())
    inn.act("before-the-ledger", "room")
    (DIR / "bookings.csv").write_text(
        f"task,kind,subject,from,to,amount\n{name(trip)},lodging,ann,{first},{end},30000\n"
    )
    status, said = cli("import", "--file", str(DIR / "bookings.csv"), "--provider", inn.name)
    if status == 0:
        stay = il.Intent("lodging", "ann", il.nights(datetime.date(2030, 5, 3), datetime.date(2030, 5, 6)))
        book = il.protect(provider=inn.name, intent=stay, name="book")(lambda grant: inn.act(grant.token, "room"))
        outcome(lambda: ledger.run(name(trip), "hotel", lambda _: book()))
    return status, said, inn.standing()


def main():
    status, said, rooms = scenario("dashes", "2030-05-03", "2030-05-06")
    control((status, rooms) == (0, ["room"]), f"with dashes: {said}, {rooms}")
    status, said, rooms = scenario("compact", "20300503", "20300506")
    verdict(rooms == ["room"], f"import exited with {status} and said {show(said)}; {rooms} stands")


play(main)
