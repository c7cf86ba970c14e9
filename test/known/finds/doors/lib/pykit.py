"""What the Python workers share. It needs the SDK."""

import os
import uuid

import intentledger as il

from .rig import need, post, until


def shop(verb, **body):
    return post(f"{os.environ['SHOP']}/{verb}", body)["receipt"]


def own_key():
    return f"own-{uuid.uuid4()}"


def _cancel(claim):
    shop("cancel", key=claim.token)
    return il.Finding("cancelled")


def fencing(name):
    return il.Provider(name, check=il.checks.fencing(lambda claim: shop("bar", key=claim.token)), cancel=_cancel)


def idempotent(name):
    return il.Provider(
        name, check=il.checks.idempotent(lambda claim: shop("sell", key=claim.token), key_life=86400), cancel=_cancel
    )


def verdicts(ledger, count):
    """The counts, once so many calls have been judged."""
    need(until(lambda: sum(ledger.observed.values()) >= count, 20), f"only {ledger.observed} were judged")
    need("unjudged" not in ledger.observed, f"a call was not judged: {ledger.observed}")
    return ledger.observed
