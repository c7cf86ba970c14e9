"""A stay of nights 1 to 3 gets night 4 by an `add`, after the backup. The restore and `reconcile --apply` go as the manual says.
A later step then asks for night 4 at another hotel. It must be refused. --control makes the backup after the `add`."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from rig import CONTROL, Firm, check, main


def scenario(binary):
    firm = Firm(binary)
    il, hotel = firm.il, firm.hotel

    def stay(first, last):
        return il.Intent("lodging", "ann", il.nights(f"2030-05-0{first}", f"2030-05-0{last + 1}"))

    check(
        not firm.run(
            "trip", "book", lambda a: hotel.call(a, stay(1, 3), purpose="book", amount=30000, request="Harbour")
        ),
        "no booking",
    )
    room = hotel.lines[0]["token"]

    def extend(a):
        return hotel.call(a, stay(1, 4), purpose="add", of=room, key="night-4", amount=10000)

    if not CONTROL:
        firm.back_up()
    check(not firm.run("trip", "extend", extend), "no extension")
    if CONTROL:
        firm.back_up()
    firm.lose_and_restore()
    code, _ = firm.reconcile(hotel)
    firm.release()
    firm.run("trip", "extend", extend)
    print("the ledger has:", [(c.intent.span, c.amount) for c in firm.ledger.standing("trip").effects])
    firm.run("trip", "cover-night-4", lambda a: hotel.call(a, stay(4, 4), purpose="book", amount=12000, request="Quay"))
    print("the hotel has:", hotel.story("trip"))
    if len(hotel.lines) != 2:
        return f"reconcile exited with {code}, and night 4 was then sold twice: {hotel.story('trip')}; listed: {firm.ledger.get_task('trip').open}"


main(scenario)
