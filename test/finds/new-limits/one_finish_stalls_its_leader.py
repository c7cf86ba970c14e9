"""A large trip has 3,000 holds on cards and then one charge, all for the same 1,000 nights. A Finish requires a payment for
each night. It must be answered soon, and other trips must not wait for it.

In the control it requires one night."""

import time
from concurrent.futures import ThreadPoolExecutor

import kit

HOLDS, NIGHTS = 3000, 1000


def scenario(api):
    def pay(n, purpose="HOLD"):
        attempt = api.begin("trip", f"pay-{n}")
        api.make(
            attempt, kit.intent("payment", f"guest-{n:04}", (0, NIGHTS)), 100, purpose, request=kit.encoded("x" * 2000)
        )
        api.must("Finish", attempt=attempt)

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(pay, range(HOLDS)))
        pay(HOLDS, "CHARGE")
        nights = [kit.intent("payment", "", (n, n + 1)) for n in range(1 if kit.CONTROL else NIGHTS)]
        began, longest = time.monotonic(), 0
        finish = pool.submit(api.ask, "Finish", attempt=api.begin("trip", "last"), requires=nights)
        while not finish.done() and longest < 5:
            asked = time.monotonic()
            api.begin(f"other-{asked}", "book")
            longest = max(longest, time.monotonic() - asked)
        told, seconds = kit.gist(finish.result()), time.monotonic() - began
    return seconds > 1, f"the Finish was {told} after {seconds:.1f} s, and another trip waited for {longest:.1f} s"


kit.main(scenario)
