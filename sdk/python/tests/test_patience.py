import asyncio
from types import SimpleNamespace

from protobuf import Oneof

from intentledger._core.cluster import Cluster
from intentledger._core.link import Link
from intentledger._gen.intentledger.v1 import ledger_pb as pb
from intentledger._gen.intentledger.v1 import stream_pb as wire


def test_a_resent_request_waits_only_for_what_is_left():
    waits = []

    async def exchange(op, size, failures):
        waits.append(op.request.value.wait_ms)
        await asyncio.sleep(0.05)
        return wire.Result(response=Oneof("resolve", pb.ResolveResponse())) if failures else None

    async def resolve():
        cluster = Cluster(SimpleNamespace(addresses=[], timeout=60))
        link = Link("", SimpleNamespace(silence=60))
        link.exchange = exchange
        cluster._up = [link]
        await cluster.do(pb.ResolveRequest(attempt=pb.Attempt(), wait_ms=25_000), pb.ResolveResponse)

    asyncio.run(resolve())
    assert waits[0] == 25_000 and 0 < waits[1] <= 24_950
