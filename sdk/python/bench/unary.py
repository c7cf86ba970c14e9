"""An experiment: latency.py with one HTTP/2 request for each operation, instead of the stream."""

import runpy
from pathlib import Path

from protobuf import Oneof
from pyqwest import Client, HTTPTransport, HTTPVersion

from intentledger._core.link import Link
from intentledger._gen.intentledger.v1.ledger_connect import LedgerClient
from intentledger._gen.intentledger.v1.stream_pb import Result


async def exchange(link, op, size, failures=0):
    if not hasattr(link, "unary"):
        http = Client(HTTPTransport(http_version=HTTPVersion.HTTP2, enable_otel=False))
        link.unary = LedgerClient(
            f"http://{link.address}", http_client=http, accept_compression=(), send_compression=None
        )
    return Result(response=Oneof(op.request.field, await getattr(link.unary, op.request.field)(op.request.value)))


Link.exchange = exchange
runpy.run_path(str(Path(__file__).with_name("latency.py")), run_name="__main__")
