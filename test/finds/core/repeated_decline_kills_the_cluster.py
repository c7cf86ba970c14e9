"""C706. A step books the Savoy, pays for it, is declined a refund, takes the Inn, and fails. Its retry makes the same calls.

Right: no node dies. In the control the first attempt does not ask for the refund."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "new-rules"))
from kit import CONTROL, FAIL, main, shop


def scenario(rig):
    worker = rig.worker("python")
    rig.shop.declines = lambda call: call["purpose"] == "refund"
    savoy, inn = (shop.book(*room, if_differs="replace") for room in (("savoy", 450), ("inn", 210)))
    before = savoy, shop.card("charge", "total", needs=[shop.ROOM])
    declined = shop.card("refund", 20, key="goodwill", caught=True)
    worker.run("trip", "book", *before, *[declined] * (not CONTROL), inn, FAIL)
    print(worker.answer(worker.start("trip", "book", *before, declined, inn), 15))
    if dead := [name for name, node in rig.cluster.processes.items() if node.poll() is not None]:
        return f"these nodes have died: {dead}"


main(scenario)
