#!/usr/bin/env python3
"""An agent of Pydantic AI books an approved room, and its model's next request fails. The job with the yes is retried.
It is handed its room, and its model asks once to pay. Nobody else touches the trip.

Right: it pays. The control has no failure."""

from kit import CONTROL, ROOM, main, pydantic_agent, tool, worker


def scenario(rig):
    faults = [] if CONTROL else [ConnectionError()]

    def choose(answers):
        if answers and faults:
            raise faults.pop()
        return [(name, {"cents": 300}) for name in ["book", "charge"][len(answers) :][:1]]

    with worker.connect():
        run = pydantic_agent([tool("book"), tool("charge", needs=[ROOM])], ["book"], choose)
        paused = run()
        for _ in range(4):
            run(paused, True)
    if (paid := rig.shop.paid("trip")) != 300:
        return f"the room is booked, and {paid} is paid after three retries"


main(scenario)
