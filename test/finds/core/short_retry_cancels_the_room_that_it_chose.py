"""C701. A step books the Savoy, its Visa is declined, so it takes the Inn, and fails before it pays. The second attempt is
told of the decline, and fails before it comes to the Inn. The third makes all the calls, and the Visa is still declined.

Right: the Inn is booked once, and the Amex is charged once. In the control the second attempt fails after the Inn too."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "new-rules"))
from kit import CONTROL, FAIL, main, shop


def scenario(rig):
    worker = rig.worker("python")
    rig.shop.declines = lambda call: call["what"] == "visa"
    savoy, inn = (shop.book(*room, if_differs="replace") for room in (("savoy", 450), ("inn", 210)))
    visa, amex = (
        shop.card(
            "charge", "total" if "--total" in sys.argv else price, needs=[shop.ROOM], what=card, if_differs="replace"
        )
        for card, price in (("visa", 450), ("amex", 210))
    )
    calls = [savoy, visa | {"caught": True}, inn, amex]
    worker.run("trip", "book", *calls[:3], FAIL)
    worker.run("trip", "book", *calls[: 3 if CONTROL else 2], FAIL)
    answer = worker.run("trip", "book", *calls)
    made = [call["what"] for call in rig.shop.calls.values()]
    if made != ["savoy", "inn", "amex"] or not answer["ok"]:
        return f"the providers made {made}; the third attempt: {answer}; listed: {len(rig.listed('trip'))}"


main(scenario)
