"""A step books the Ritz, replaces it with the Savoy, tests a card by a hold and its release, and fails.

Right: a retry with the same calls finishes, and moves nothing. The control leaves out the release."""

from kit import CONTROL, FAIL, main, shop


def scenario(rig):
    worker = rig.worker("python")
    calls = [shop.book("ritz", 300), shop.book("savoy", 450, if_differs="replace"), shop.card("hold", 900)]
    calls += [] if CONTROL else [shop.card("release")]
    worker.run("trip", "arrange", *calls, FAIL)
    sends = len(rig.shop.sends)
    finished = any(worker.run("trip", "arrange", *calls)["ok"] for _ in range(3))
    if not finished or len(rig.shop.sends) != sends:
        return f"finished: {finished}, new calls: {len(rig.shop.sends) - sends}, listed: {len(rig.listed('trip'))}"


main(scenario)
