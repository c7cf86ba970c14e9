import asyncio
import socket

from protobuf import Oneof

from intentledger import Ledger
from intentledger._core import link
from intentledger._gen.intentledger.v1 import ledger_pb as pb
from intentledger._gen.intentledger.v1 import stream_pb as wire


def test_a_node_that_another_reports_as_silent_is_left_before_the_limit(monkeypatch):
    """The first node to be asked never answers. The other says so, and answers in its place."""
    silent = []

    class ScriptedNode:
        def __init__(self, url, **_):
            self.address = url.removeprefix("http://")

        async def get_routes(self, *_, **__):
            return wire.GetRoutesResponse(cluster="c")

        async def exchange(self, requests, **_):
            asked = asyncio.ensure_future(anext(requests))
            while not asked.done() and not silent:
                await asyncio.sleep(0.01)
            if not silent:
                silent.append(self.address)
                await asyncio.Event().wait()
            while not asked.done():
                yield wire.ExchangeResponse(silent=silent)
                await asyncio.sleep(0.01)
            answer = Oneof("list_effects", pb.ListEffectsResponse())
            yield wire.ExchangeResponse(results=[wire.Result(id=asked.result().ops[0].id, response=answer)])

    monkeypatch.setattr(link, "StreamClient", ScriptedNode)
    with socket.create_server(("127.0.0.1", 0)) as a, socket.create_server(("127.0.0.1", 0)) as b:
        addresses = [f"127.0.0.1:{node.getsockname()[1]}" for node in (a, b)]
        with Ledger(addresses, silence=24, timeout=23) as ledger:
            assert ledger.effects("trip") == []
    assert len(silent) == 1
