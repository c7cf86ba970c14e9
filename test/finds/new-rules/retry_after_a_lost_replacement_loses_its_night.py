"""R720. A step books the Savoy, adds a night, and replaces it by the Inn, which declines. The step fails. Its retry is handed the Savoy
and the night, which have gone, and this time picks the Savoy. With --hold the calls are a hold, its capture, and a second hold.

Right: it ends with the night or the capture, as a run with no failure does, or is refused or listed. In the control no attempt fails."""

import sys

from kit import CONTROL, FAIL, main, shop


def scenario(rig):
    worker = rig.worker("python")
    rig.shop.declines = lambda call: call["what"] in ("inn", "amex")
    if "--hold" in sys.argv:
        first, other = (shop.card("hold", 900, what=card, if_differs="replace") for card in ("visa", "amex"))
        part, due = shop.card("capture", 300), 300
    else:
        first, other = (shop.book(*room, if_differs="replace") for room in (("savoy", 450), ("inn", 210)))
        part, due = shop.book("night", 100) | {"purpose": "add", "key": "night-4"}, 550
    if not CONTROL:
        worker.run("trip", "book", first, part, other, FAIL)
    answer = worker.run("trip", "book", first, part, first)
    paid = sum(sale["paid"] for sale in rig.shop.standing("trip", "book", "hold"))
    if answer["ok"] and paid != due and not rig.listed("trip"):
        return f"the step is told of {due} and finishes, the provider has {paid}, and nothing is listed"


main(scenario)
