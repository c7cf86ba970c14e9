"""C709. A step charges a Visa 300 with no needs, refunds 20, and fails. Its retry charges an Amex in the Visa's place, which is granted
all 300, and asks for the same refund.

Right: 280 is paid, or the retry is refused, or something is listed. In the control the charges need a room."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "new-rules"))
from kit import CONTROL, FAIL, main, shop


def scenario(rig):
    worker, refund = rig.worker("python"), shop.card("refund", 20, key="goodwill")
    visa, amex = (
        shop.card("charge", 300, what=card, if_differs="replace", needs=[shop.ROOM] * CONTROL)
        for card in ("visa", "amex")
    )
    worker.must("trip", "book", shop.book("savoy", 300))
    worker.run("trip", "pay", visa, refund, FAIL)
    answer = worker.run("trip", "pay", amex, refund)
    if answer["ok"] and (paid := rig.shop.paid("trip")) != 280 and not rig.listed("trip"):
        return f"the retry is told that 20 were refunded, {paid} is paid, and nothing is listed"


main(scenario)
