"""A step charges a deposit, books a room, cancels the deposit and is killed. Its retry is handed the deposit, and picks another
room. That is STALE, so it decides again and goes on, as docs/sdk.md says. It cancels the deposit too.

Right: it finishes, and the deposit was charged once. In the control the retry picks the same room."""

from kit import CONTROL, SDKS, in_each, main, shop


def scenario(rig, sdk):
    deposit, room = shop.card("charge", 50), shop.book("ritz" if CONTROL else "savoy", 300, if_differs="replace")
    first, second = rig.worker(sdk), rig.worker(sdk)
    first.answer(first.start(sdk, "book", deposit, shop.book("ritz", 300), {"cancel": 0}, {"dies": True}))
    calls, refusals = [deposit, room | {"caught": True}, room, {"cancel": 0}], []
    while len(refusals) < 3 and (error := second.run(sdk, "book", *calls, takeover=True).get("error")):
        refusals.append(error[:30])
    if (charges := len(rig.shop.made(sdk, "charge"))) != 1 or refusals:
        return f"deposits charged: {charges}, refusals: {refusals}, listed: {len(rig.listed(sdk))}"


main(in_each(SDKS, scenario))
