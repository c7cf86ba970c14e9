"""O304. The bank has released 100 of a hold of 500. `reconcile --apply` must not release the other 400, and a line that
it calls refused must change nothing. --control leaves the line out."""

from lib.rig import CONTROL, PAYMENT, Site, granted, main, terms


def scenario(binary):
    site = Site(binary).open()
    hold = {"provider": "bank", "amount": 50000, "terms": terms("hold")}
    site.step("trip", "hold", "ho_1", **hold)
    lines = ["id,purpose,of,amount", "ho_1,hold,,50000", "rl_1,release,ho_1,10000"]
    _, said = site.reconcile(lines[:2] if CONTROL else lines, "--apply")
    held = site.money("trip", "held")
    again = granted(site.client.claim(site.client.begin("trip", "hold-2").attempt, PAYMENT, **hold))
    if held < 40000 or again:
        return f"{held} is held, not 40000; a second hold is granted: {again}; it said refused: {'refused' in said}"


main(scenario)
