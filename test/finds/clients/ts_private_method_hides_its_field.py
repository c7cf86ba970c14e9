#!/usr/bin/env python3
"""A request's class has a #private hotel, which only a #private method or getter reads, and is compiled for ES2020.
One step books the Harbour. The next asks to replace it with the Station.

Right: the request is refused, or the Station is booked. The control is compiled for ES2022."""

from lib.rig import main


def scenario(rig):
    ends = rig.ts("private").expect("ended")["ends"]
    wrong = [trip for trip, end in ends.items() if end["ok"] and end["result"]["what"] != "Station"]
    return "; ".join(f"{trip}: the change to the Station is done, and only the Harbour is booked" for trip in wrong)


main(scenario)
