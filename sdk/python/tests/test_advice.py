import json

import pytest
from conftest import ROOT
from test_briefing import claim_of

import intentledger as il

CASES = json.loads((ROOT / "test/conformance/advice.json").read_text(encoding="utf-8"))["cases"]


def error_of(case):
    def claims(field):
        return [il.Claim(claim_of(record)) for record in case.get(field, [])]

    if "missing" in case:
        return il.Unmet([claim.intent for claim in claims("missing")])
    name = "needs_unmet" if case["error"] == "unmet" else case["error"]
    error = getattr(il, name.title().replace("_", ""))(case.get("message", "refused"))
    error.claims, error.cancelled = claims("claims"), claims("cancelled")
    error.standing = claims("standing") + claims("made")
    error.__cause__ = il.Declined(case["declined"]) if "declined" in case else TimeoutError("https://key@hotel")
    return error


@pytest.mark.parametrize("case", CASES, ids=lambda case: case["name"])
def test_the_words_are_those_of_every_sdk(case):
    assert getattr(error_of(case), "advice", "") == case["text"]
