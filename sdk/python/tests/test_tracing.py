import os
import subprocess
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from conftest import dev_cluster, eventually

import intentledger as il
from intentledger import Intent, _tracing

# Each runs in a process of its own, since a tracer provider is global, and is set only once.
TRACER = """
import sys
import intentledger as il
from opentelemetry import trace
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import SimpleSpanProcessor
from opentelemetry.sdk.trace.export.in_memory_span_exporter import InMemorySpanExporter

provider, exporter = TracerProvider(), InMemorySpanExporter()
provider.add_span_processor(SimpleSpanProcessor(exporter))
trace.set_tracer_provider(provider)
tracer = trace.get_tracer("app")
"""
TRACED = """
def book(grant):
    tracer.start_span("http").end()

def work(attempt):
    done = attempt.perform(il.Intent("lodging"), book, provider=sys.argv[2], request="a room")
    assert done.claim.trace_id == f"{root.get_span_context().trace_id:032x}"
    try:
        attempt.perform(il.Intent("lodging"), book, provider=sys.argv[2], request="a suite")
    except il.Differs:
        pass

with il.Ledger() as ledger, tracer.start_as_current_span("request") as root:
    ledger.run(sys.argv[1], "hotel", work, allow_undone=True)
names = {span.context.span_id: span.name for span in exporter.get_finished_spans()}
for span in exporter.get_finished_spans()[:-1]:
    print(span.name, names[span.parent.span_id], span.attributes.get("intentledger.outcome"), span.status.is_ok)
"""


def test_spans_join_the_callers_trace_and_the_claim_keeps_its_id(task, hotel):
    printed = subprocess.check_output([sys.executable, "-c", TRACER + TRACED, task, hotel.provider.name], text=True)
    assert printed.splitlines() == [
        "intentledger.begin request None True",
        "http intentledger.perform None True",
        "intentledger.perform request made True",
        "intentledger.perform request differs False",
        "intentledger.finish request None True",
    ]


WAITING = """
with il.Ledger() as ledger:
    print(flush=True)
    with ledger.begin(sys.argv[1], sys.argv[2]) as attempt:
        attempt.perform(il.Intent("room"), lambda grant: grant.token, provider=sys.argv[3], request="a room")
spans = {span.context.span_id: span for span in exporter.get_finished_spans()}
for wait in (span for span in spans.values() if span.name == "intentledger.wait"):
    call = spans[wait.parent.span_id]
    about = [wait.attributes[f"intentledger.{name}"] for name in ("step", "token", "kind", "provider", "claim_step")]
    print(call.name, *about, wait.end_time - wait.start_time > (call.end_time - call.start_time) / 2)
"""


@pytest.mark.parametrize("step", ["ticket", "another"])
def test_a_wait_names_the_claim_in_its_way_and_that_claims_provider(ledger, task, hotel, step):
    def lost(grant):
        raise TimeoutError(grant.token)

    ledger.set_provider(desk := il.Provider(f"desk-of-{task}"))
    with ledger.begin(task, "ticket", patience=0) as attempt, pytest.raises(il.Unresolved):
        attempt.perform(Intent("ticket"), lost, provider=desk, request="a ticket")
    (ticket,) = ledger.get_task(task).open
    program = [sys.executable, "-c", TRACER + WAITING, task, step, hotel.provider.name]
    with subprocess.Popen(program, stdout=subprocess.PIPE, text=True) as waiter:
        waiter.stdout.readline()
        time.sleep(3)
        ledger.settle(task, ticket.token, il.Finding("barred"), "the desk has none")
        assert waiter.stdout.read() == f"intentledger.perform {step} {ticket.token} ticket {desk.name} ticket True\n"


def test_without_a_tracer_a_claim_has_no_trace_id(ledger, task, hotel):
    with ledger.begin(task, "hotel") as attempt:
        assert (
            attempt.perform(Intent("lodging"), hotel.book, provider=hotel.provider, request="a room").claim.trace_id
            == ""
        )


def test_a_step_waits_for_an_import_that_another_thread_has_begun(tmp_path, monkeypatch):
    (tmp_path / "slow_tracing.py").write_text("import time\ntime.sleep(0.5)\nloaded = True")
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(_tracing, "_API", "slow_tracing")
    threading.Thread(target=__import__, args=["slow_tracing"]).start()
    eventually(lambda: "slow_tracing" in sys.modules)
    assert _tracing._api().loaded


CHECKED = """
import asyncio, hashlib

def check(claim):
    tracer.start_span("http").end()
    return il.Finding("exists", "found")

async def check_soon(claim):
    return check(claim)

async def lose(grant):
    raise TimeoutError(grant.token)

async def main():
    desk = il.Provider(sys.argv[1], check=check_soon if sys.argv[2] == "async" else check)
    async with il.AsyncLedger() as ledger:
        await ledger.set_provider(desk)
        await ledger.serve(desk)
        async with await ledger.begin(sys.argv[1], "ticket") as attempt:
            return (await attempt.perform(il.Intent("ticket"), lose, provider=desk, request="help")).claim

claim = asyncio.run(main())
spans = {span.name: span for span in exporter.get_finished_spans()}
chore, perform = spans["intentledger.chore.check"], spans["intentledger.perform"]
assert chore.context.trace_id == perform.context.trace_id and spans["http"].parent.span_id == chore.context.span_id
assert f"{chore.parent.span_id:016x}" == hashlib.sha256(claim.token.encode()).hexdigest()[:16]
assert chore.attributes["intentledger.outcome"] == "exists" and chore.attributes["intentledger.token"] == claim.token
print(f"{perform.context.span_id:016x} {chore.parent.span_id:016x}")
"""


@pytest.mark.parametrize("check", ["blocking", "async"])
def test_a_node_and_a_check_join_the_callers_trace(binary, tmp_path, task, check):
    received = bytearray()

    class Collector(BaseHTTPRequestHandler):
        def do_POST(self):
            received.extend(self.rfile.read(int(self.headers["content-length"])))
            self.send_response(200)
            self.end_headers()

    with ThreadingHTTPServer(("127.0.0.1", 0), Collector) as collector:
        threading.Thread(target=collector.serve_forever, daemon=True).start()
        flags = ["--traces-to", f"http://127.0.0.1:{collector.server_port}"]
        with dev_cluster(binary, tmp_path, 1, flags=flags) as addresses:
            program = [sys.executable, "-c", TRACER + CHECKED, task, check]
            ids = subprocess.check_output(program, env=os.environ | {"INTENTLEDGER_ADDR": addresses[0]}, text=True)
            eventually(lambda: all(bytes.fromhex(each) in received for each in ids.split()))
        collector.shutdown()
