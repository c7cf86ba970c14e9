"""Python SDK: two kinds of receipt that the manual allows cannot be stored, so a booking that worked waits for a
person.

(1) A Pydantic model with a `bytes` field that holds a PDF. (2) A provider's JSON in which an emoji was cut in half,
as JavaScript's `slice` does. The check finds the same record, and fails in the same way. (3) A model whose bytes
happen to be text gets a `str` back.

Right: "Pydantic models are converted", "`bytes` come back as `bytes`", and JSON is stored (python-sdk.md), so each
step finishes. The control has the bytes in a dict, and the whole emoji."""

import json
import logging
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import rig

rig.with_sdk("pydantic")
import intentledger as il
import pydantic


class Ticket(pydantic.BaseModel):
    file: bytes


def scenario():
    ticket, books, wrong = dict if rig.CONTROL else Ticket, {}, []
    receipts = {
        "a PDF": ticket(file=b"%PDF-1.7\n%\xe2\xe3\xcf\xd3"),
        "an emoji": json.loads(r'{"note": "Welcome \ud83d\ude00"}' if rig.CONTROL else r'{"note": "Welcome \ud83d"}'),
        "plain bytes": ticket(file=b"BEGIN:VCALENDAR"),
    }
    airline = il.Provider("airline", check=il.checks.lookup(lambda claim: books.get(claim.token)), late_call_bound=60)
    logging.getLogger("intentledger").setLevel(logging.ERROR)
    with rig.Cluster() as cluster:
        ledger = il.Ledger()
        ledger.set_provider(airline)
        ledger.serve(airline)
        for name, receipt in receipts.items():

            def book(attempt):
                return attempt.perform(
                    il.Intent("flight"), lambda grant: books.setdefault(grant.token, receipt), provider=airline
                ).receipt

            try:
                got = ledger.run(f"trip with {name}", "book", book, patience=10)
            except il.LedgerError as error:
                wrong.append(f"with {name} the flight was booked, and the step raised {type(error).__name__}")
                continue
            if "file" in got and got["file"] != dict(receipt)["file"]:
                wrong.append(f"{name} came back as {got['file']!r}")
        print(f"{len(books)} flights were booked, and {len(cluster.listed())} claims wait for a person")
    return "; ".join(wrong)


rig.main(scenario)
