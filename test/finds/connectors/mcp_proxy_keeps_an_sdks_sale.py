#!/usr/bin/env python3
"""A Go worker holds, books and captures for 20 trips, and then changes each one's hotel. It can cancel any sale.

An MCP proxy for another trip is up meanwhile, with the same bank. The control has no proxy."""

import itertools
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from rig import CONTROL, Host, main, need
from shop import mcp_config


def scenario(rig):
    rig.cli("account", "set", "card", "--limit", "1000000", "--currency", "usd")
    worker, numbers = rig.go("jobs"), itertools.count(1)
    if not CONTROL:
        Host(rig, mcp_config(), "another")

    def job(trip, do, hotel, amount):
        worker.write(
            {"id": (number := next(numbers)), "trip": trip, "step": do, "do": do, "hotel": hotel, "amount": amount}
        )
        return need(worker.first(lambda line: line.get("id") == number), "a job had no answer")

    refused = []
    for trip in (f"trip-{n}" for n in range(20)):
        need(job(trip, "hold", "Harbour", 300)["ok"], "a trip was not booked")
        if not (change := job(trip, "change", "Station", 450))["ok"]:
            refused.append(change["message"])
            need(rig.shop.paid(trip) == 300, change["message"])
    if refused:
        return f"{len(refused)} of 20 trips have a room of 450 and 300 paid, and the bank was never asked: {refused[0]}"


main(scenario)
