import json
from types import SimpleNamespace

import pytest
from conftest import ROOT

import intentledger as il
from intentledger._base import BaseAttempt
from intentledger._core.attempt import AttemptState, Step
from intentledger._gen.intentledger.v1 import ledger_pb as pb

CASES = json.loads((ROOT / "test/conformance/briefing.json").read_text(encoding="utf-8"))["cases"]


def claim_of(record):
    fields = dict(record)
    span = fields.pop("span", None)
    intent = pb.Intent(kind=fields.pop("kind"), subject=fields.pop("subject", ""))
    intent.span = span and pb.Span(from_=span[0], to=span[1])
    payloads = {name: fields.pop(name, "").encode() for name in ("request", "receipt")}
    return pb.Claim(intent=intent, state=pb.ClaimState[fields.pop("state").upper()], **payloads, **fields)


def briefing_of(case):
    decisions = [pb.Decision(key=d["key"], value=d["value"].encode()) for d in case["decisions"]]
    begun = pb.BeginResponse(attempt=pb.Attempt(), decisions=decisions, inherited=list(map(claim_of, case["claims"])))
    return BaseAttempt(SimpleNamespace(), AttemptState(None, Step("trip", "plan"), begun, 0)).briefing


@pytest.mark.parametrize("case", CASES, ids=lambda case: case["name"])
def test_the_words_are_those_of_every_sdk(case):
    assert briefing_of(case) == case["text"]


def test_a_retry_is_told_only_of_earlier_attempts(ledger, task, hotel):
    with ledger.begin(task, "plan") as first:
        first.decide("city", "Oslo")
        stay = il.Intent("lodging", span=il.nights("2030-05-03", "2030-05-06"))
        booked = first.perform(stay, hotel.book, provider=hotel.provider)
        assert first.briefing == ""
    with ledger.begin(task, "plan") as retry:
        assert '<data>city</data>: <data>"Oslo"</data>' in retry.briefing
        assert "from 2030-05-03 until 2030-05-06" in retry.briefing and booked.token in retry.briefing
