"""MCP proxy: arguments or a result of over 16 MiB end the session, and a booking that is under way gets no answer.

(1) While a slow booking runs, the agent makes another with a scan of 17 MiB. (2) In a new session it reads a
brochure of 17 MiB with a read-only tool, and then books.

Right, by mcp.md: "Larger arguments are refused", a bad line "gets an error, and the session goes on", and "A larger
result reaches the agent whole". An error for the brochure is accepted too, if the session goes on. The control has 2
MiB."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import hotel
import rig


def scenario():
    size, wrong = (2 if rig.CONTROL else 17) << 20, []
    with rig.Cluster() as cluster:
        books = cluster.folder / "books.db"
        host = rig.Host(cluster, hotel.config(books), env={"TRIP_ID": "1"})
        slow = host.begin("book", hotel="slow", guest="ada")
        rig.need(rig.until(lambda: hotel.standing(books), 20), "nothing was booked")
        host.begin("book", hotel="Harbour", guest="bo", passport="x" * size)
        if not rig.succeeded(host.wait(slow)) or not rig.succeeded(host.call("search")):
            wrong.append(
                f"after large arguments the booking under way had {rig.text(host.wait(slow))}, and the "
                f"proxy said {host.log.read_text().strip()!r}"
            )
        host = rig.Host(cluster, hotel.config(books), env={"TRIP_ID": "2"})
        brochure = host.call("brochure", size=size)
        if not rig.succeeded(host.call("book", hotel="Harbour", guest="cy")):
            wrong.append(f"after a large result the session could not book: {rig.text(brochure)[:160]}")
    return "; ".join(wrong)


rig.main(scenario)
