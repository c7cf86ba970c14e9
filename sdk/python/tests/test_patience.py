import asyncio
import math
from contextlib import nullcontext
from types import SimpleNamespace

import pytest

from intentledger import Busy, Claim, DeadlineExceeded, Parked, Unresolved
from intentledger._core import deadline
from intentledger._core.cluster import Cluster
from intentledger._core.scope import Scope
from intentledger._core.wait import Wait
from intentledger._gen.intentledger.v1 import ledger_pb as pb


def test_a_resent_request_waits_only_for_what_is_left():
    waits = []

    async def exchange(request, response, size, deadline, failures):
        waits.append(request.wait_ms)
        await asyncio.sleep(0.05)
        return response() if failures else None, None

    async def resolve():
        cluster = Cluster(SimpleNamespace(addresses=[], timeout=60))
        cluster.nodes.pick = lambda *_: SimpleNamespace(exchange=exchange, failure=None)
        await cluster.do(pb.ResolveRequest(attempt=pb.Attempt(), wait_ms=25_000), pb.ResolveResponse)

    asyncio.run(resolve())
    assert waits[0] == 25_000 and 0 < waits[1] <= 24_950


def test_a_claim_uses_up_an_attempt_s_patience_only_once():
    doubt = Claim(pb.Claim(token="T", intent=pb.Intent(kind="lodging"), state=pb.ClaimState.IN_DOUBT))
    refusal, parked = Unresolved("in doubt", [doubt]), set()

    async def wait_twice():
        with pytest.raises(Parked):
            first = Wait(Scope(), 5, 0.1, parked)
            while True:
                await first.again(refusal)
        with pytest.raises(Parked):
            await Wait(Scope(), 5, 3600, parked).again(refusal)

    asyncio.run(wait_twice())


@pytest.mark.parametrize(("stated", "ends"), [({}, True), ({"deadline": None}, True), ({"deadline": math.inf}, False)])
def test_an_attempt_that_hangs_gives_up_its_step_unless_it_has_asked_for_no_deadline(
    ledger, task, monkeypatch, stated, ends
):
    monkeypatch.setattr(deadline, "DEFAULT_DEADLINE", 2)
    monkeypatch.setattr(deadline, "_NEAR", 0.5)  # So it has no timer at first.
    hung = ledger.begin(task, "book", lease=1, **stated)
    with nullcontext() if ends else pytest.raises(Busy):
        ledger.begin(task, "book", patience=30 if ends else 5, deadline=60)
    with pytest.raises(DeadlineExceeded, match="`deadline`") if ends else nullcontext():
        hung.check()
