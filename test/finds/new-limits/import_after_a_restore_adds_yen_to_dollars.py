"""After a restore, a room of 60,000 yen is imported under two compulsory limits: one in yen, and one of 500 dollars.
It must not count at the second.

In the control the hold is released first."""

import time

import kit


def scenario(api):
    api.must("Review/SetAccount", name="branch", limit=1_000_000, currency="jpy")
    kit.card(api, 50_000)
    for name in "branch", "card":
        kit.run(api.cluster, "account", "require", "--provider", "inn", "--account", name)
    room = {"intent": kit.intent("lodging", "ann"), "provider": "inn", "amount": 60_000, "terms": {"currency": "jpy"}}
    with kit.restored(api) as api:
        if kit.CONTROL:
            release(api)
        api.must("Review/Import", task="trip", step="book", note="lost", **room)
        if not kit.CONTROL:
            release(api)
        used = api.used("card")
    return used > 0, f"the limit in dollars has used {used} of 50000"


def release(api):
    kit.run(api.cluster, "release-hold", "--accept-data-loss")
    while any(api.must("Review/GetAccount", name=name)["account"].get("recounting") for name in ("branch", "card")):
        time.sleep(0.2)


kit.main(scenario)
