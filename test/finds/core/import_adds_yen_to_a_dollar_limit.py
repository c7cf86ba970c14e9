"""A provider's claims must count against a limit of 500 dollars. A booking of 60,000 yen is imported. The import may
be refused, but its yen must not be counted as cents.

The control imports 400 dollars."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import plain


def scenario(api):
    api.must("Review/SetAccount", name="card", limit=50_000, currency="usd")
    code, said = api.cluster.cli(
        "account", "require", "--provider", "inn", "--account", "card", "--addr", api.cluster.addrs[0]
    )[:2]
    assert code == 0, said
    amount, currency = (40_000, "usd") if plain.CONTROL else (60_000, "jpy")
    terms = {"purpose": "PURPOSE_BOOK", "currency": currency}
    api.ask(
        "Review/Import",
        task="tokyo",
        intent=plain.intent("lodging"),
        provider="inn",
        amount=amount,
        terms=terms,
        note="moved in",
    )
    used = api.used("card")
    answer = plain.gist(api.claim(api.begin("porto", "hotel"), plain.intent("lodging"), 100))
    return used != (
        amount if plain.CONTROL else 0
    ), f"after {amount} {currency} the limit has used {used} usd; a room of 100 is {answer}"


plain.main(scenario)
