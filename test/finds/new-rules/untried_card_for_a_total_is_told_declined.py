"""A step books the Savoy, its Visa is declined for the room's total, it takes the Inn, and it fails. Its retries book the Savoy
and charge the total to an Amex, which no bank has declined.

Right: one of four retries finishes. In the control the first attempt does not try the Visa."""

from kit import CONTROL, FAIL, SDKS, main, shop


def scenario(rig):
    rig.shop.declines, stuck = lambda call: call["what"] == "visa", {}
    savoy, inn = (shop.book(*room, if_differs="replace") for room in (("savoy", 450), ("inn", 210)))
    visa, amex = (shop.card("charge", "total", needs=[shop.ROOM], what=card) for card in ("visa", "amex"))
    for sdk in SDKS:
        worker = rig.worker(sdk)
        worker.run(sdk, "book", savoy, *[visa | {"caught": True}] * (not CONTROL), inn, FAIL)
        for _ in range(4):
            answer = worker.run(sdk, "book", savoy, amex)
        if not rig.shop.made(sdk, "charge"):
            stuck[sdk] = answer
    if stuck:
        return f"the Amex was never tried in {list(stuck)}: {answer}"


main(scenario)
