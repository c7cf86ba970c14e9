"""A step holds 900, releases that when no hotel has room, sends a mail and fails. Its retry holds 900, tries the Ritz,
falls back to the Savoy if that is refused, and repeats the mail.

Right: a retry that finishes has 900 held. The control has no first attempt."""

from kit import CONTROL, FAIL, SDKS, in_each, main, shop


def scenario(rig, sdk):
    worker, hold = rig.worker(sdk), shop.card("hold", 900)
    hotels = [shop.book(hotel, 300, if_differs="keep", caught=True) for hotel in ("ritz", "savoy")]
    mail = shop.book("status", 1, {"kind": "mail"})
    if not CONTROL:
        rig.shop.declines = lambda call: call["what"] in ("ritz", "savoy")
        worker.run(sdk, "arrange", hold, *hotels, shop.card("release"), mail, FAIL)
        rig.shop.declines = lambda call: False
    if worker.run(sdk, "arrange", hold, *hotels, mail)["ok"] and (held := rig.shop.paid(sdk, "held")) != 900:
        return f"the step has finished with a room and {held} held; listed: {len(rig.listed(sdk))}"


main(in_each(SDKS, scenario))
