"""A room of 300 fills a card, and is cancelled for a replacement. Its step then claims the two nights as a group, for
150 each. Any claim that takes its place draws on the kept share, so they must be granted.

In the control they are claimed one by one."""

import kit


def scenario(api):
    card = kit.card(api, 300)
    change = kit.vacate(api, "trip", kit.intent("lodging", "ann", (1, 3)), 300, **card)
    each = {"attempt": change, "provider": "inn", "amount": 150, **card}
    claims = [{"claim_id": f"night-{n}", "intent": kit.intent("lodging", "ann", (n, n + 1)), **each} for n in (1, 2)]
    told = [api.ask("Claim", **claim) for claim in claims] if kit.CONTROL else [api.ask("ClaimAll", claims=claims)]
    return any("code" in answer for answer in told), [answer.get("message", "granted") for answer in told]


kit.main(scenario)
