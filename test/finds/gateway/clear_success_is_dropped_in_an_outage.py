"""YU2. A ticket with no check is under way when two of three nodes pause for 40 s. The API answers 201 after 2 s. The gateway lives, and has its default settings.

Right: the ledger hears of the success when it is back, as it now does of a decline, and the repeat gets the ticket. Wrong: the gateway drops the
answer, and the task waits for a person. With --control the pause lasts 10 s.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from kit import CONTROL, api, ask, main, need, until  # noqa: F401

import os
import signal
import threading


def scenario(lab):
    def signal_two(number):
        [os.kill(node["pid"], number) for node in lab.nodes[1:]]

    def desk(q):
        signal_two(signal.SIGSTOP)
        back.start()
        until(lambda: False, 2)
        return 201, {"id": 17}

    back = threading.Timer(10 if CONTROL else 40, signal_two, [signal.SIGCONT])
    gateway = lab.gateway(
        {
            "task": "{body.job}",
            "apis": {
                "desk": {"url": f"http://127.0.0.1:{api(desk)}", "routes": {"POST /tickets": {"subject": "ticket"}}}
            },
        }
    )
    print(ask(gateway.port, "POST", "/desk/tickets", {"job": "A"}))
    back.join()
    until(lambda: False, 8)
    print(a := ask(gateway.port, "POST", "/desk/tickets", {"job": "A"}))
    print(listed := lab.command("claims"))
    if a.outcome != "repeated" and "Only a person" in listed:
        return "a ticket that was answered with 201 waits for a person."


main(scenario)
