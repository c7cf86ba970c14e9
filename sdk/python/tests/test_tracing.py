import subprocess
import sys
import threading

from conftest import eventually

from intentledger import Intent, _tracing

# It runs in a process of its own, since a tracer provider is global, and is set only once.
TRACED = """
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
    ledger.run(sys.argv[1], "hotel", work)
names = {span.context.span_id: span.name for span in exporter.get_finished_spans()}
for span in exporter.get_finished_spans()[:-1]:
    print(span.name, names[span.parent.span_id], span.attributes.get("intentledger.outcome"), span.status.is_ok)
"""


def test_spans_join_the_callers_trace_and_the_claim_keeps_its_id(task, hotel):
    printed = subprocess.check_output([sys.executable, "-c", TRACED, task, hotel.provider.name], text=True)
    assert printed.splitlines() == [
        "intentledger.begin request None True",
        "http intentledger.perform None True",
        "intentledger.perform request made True",
        "intentledger.perform request differs False",
        "intentledger.finish request None True",
    ]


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
