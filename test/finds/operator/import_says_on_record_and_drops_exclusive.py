"""O303. A restore forgets an exclusive room on a card. The hotel's statement brings it back, but knows no accounts. So
the operator imports it with `--accounts` and `--exclusive`, as docs/accounts.md says. That must count, or be refused.
--control leaves the statement out."""

import time

from lib.rig import CONTROL, Site, granted, main, room, terms


def scenario(binary):
    site = Site(binary).open()
    site.must("account", "set", "card", "--limit", 50000, "--currency", "usd")
    site.back_up()
    booking = {"provider": "inn", "amount": 30000, "terms": terms("book"), "accounts": ["card"], "exclusive": True}
    token = site.step("trip", "hotel", "H-1234", room("ann"), **booking)
    site = site.lose_and_restore()
    header, row = (
        "token,purpose,amount,currency,task,step,kind,subject",
        f"{token},book,30000,usd,trip,hotel,lodging,ann",
    )
    if not CONTROL:
        site.reconcile([f"id,{header}", f"H-1234,{row}"], "--apply", provider="inn")
    file = site.sheet(f"{header},receipt,accounts,exclusive", f'{row},"""H-1234""",card,yes')
    code, _ = site.tool("import", "--file", file, "--provider", "inn")
    site.release()
    time.sleep(3)
    if code == 0 and granted(site.client.claim(site.client.begin("other-trip").attempt, room("ann"), **booking)):
        return "import exited with 0, and another trip is granted Ann's exclusive room, and 600 of a limit of 500"


main(scenario)
