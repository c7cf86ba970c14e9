"""A trip has the Ritz. A step tries to swap it for the Savoy, catches the decline, swaps it for the Inn, adds a night
and fails. It is retried three times with the same calls, and the Savoy stays full.

Right: a retry finishes, and moves nothing. The control never asks for the Savoy."""

from kit import CONTROL, FAIL, SDKS, in_each, main, shop


def scenario(rig, sdk):
    worker, how = rig.worker(sdk), "swap"
    rig.shop.declines = lambda call: call["what"] == "savoy"
    worker.must(sdk, "book", shop.book("ritz", 300))
    calls = [] if CONTROL else [shop.book("savoy", 450, if_differs=how, caught=True)]
    calls += [shop.book("inn", 210, if_differs=how), shop.book("night", 100, purpose="add", key="night")]
    worker.run(sdk, "change", *calls, FAIL)
    finished = any(worker.run(sdk, "change", *calls)["ok"] for _ in range(3))
    if (booked := [call["what"] for call in rig.shop.made(sdk, "book")]) != ["ritz", "inn"] or not finished:
        return f"finished: {finished}, booked: {booked}, listed: {len(rig.listed(sdk))}"


main(in_each(SDKS, scenario))
