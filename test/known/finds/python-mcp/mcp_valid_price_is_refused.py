"""MCP proxy: prices that fit the tool's schema are refused, and the model is told to correct them.

The tool's price is `{"type": "number", "multipleOf": 0.01}`, a usual way to say "whole cents". The proxy tests that
on binary floats. The agent books at each of the 100 prices from 289.00 to 289.99, in a trip of its own.

Right: each is booked. The control's schema has no `multipleOf`."""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import hotel
import rig


def scenario():
    schema = {"type": "number"} if rig.CONTROL else {"type": "number", "multipleOf": 0.01}
    with rig.Cluster() as cluster:
        books = cluster.folder / "books.db"
        host = rig.Host(cluster, hotel.config(books, task="trip-{args.trip}"), env={"PRICE_SCHEMA": json.dumps(schema)})
        prices = [json.loads(f"289.{cents:02}") for cents in range(100)]
        answers = {
            price: host.call("book", trip=str(price), hotel="Harbour", guest="ada", price=price) for price in prices
        }
        refused = [price for price, answer in answers.items() if not rig.succeeded(answer)]
        rig.need(0 < len(hotel.standing(books)) == 100 - len(refused), "the books do not fit the answers")
    if refused:
        print(rig.text(answers[refused[0]]))
        return f"{len(refused)} of 100 valid prices were refused, such as {refused[:4]}"


rig.main(scenario)
