"""OpenTelemetry spans, if the application has a tracer. This never imports the package: one that traces already has."""

import hashlib
import importlib
import sys
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, nullcontext
from contextvars import ContextVar
from dataclasses import dataclass
from typing import Any

from ._model import Claim, Performed
from .errors import Finished, name_of

_API = "opentelemetry.trace"


def _api() -> Any:
    """Another thread may be halfway through importing the package. `import_module` waits for it to finish."""
    return importlib.import_module(_API) if _API in sys.modules else None


class TraceSpan:
    def __init__(self, span: Any = None) -> None:
        self._span = span

    def set(self, **attributes: str) -> None:
        if self._span is not None:
            self._span.set_attributes({f"intentledger.{name}": value for name, value in attributes.items()})

    def performed(self, done: Performed) -> Performed:
        self.set(token=done.token, outcome="existed" if done.existed else "made")
        return done


_UNTRACED = nullcontext(TraceSpan())


def is_on() -> bool:
    api = _api()
    return bool(api) and not isinstance(api.get_tracer_provider(), api.ProxyTracerProvider | api.NoOpTracerProvider)


def span(name: str, task: str, step: str, **attributes: str) -> AbstractContextManager[TraceSpan]:
    """It is the current span, so a provider call's own spans are its children."""
    return _traced(_api(), name, task=task, step=step, **attributes) if is_on() else _UNTRACED


@contextmanager
def _traced(api: Any, name: str, **attributes: str) -> Iterator[TraceSpan]:
    # Only an error's name is recorded, since its text may hold a provider's words or a key.
    with api.get_tracer("intentledger").start_as_current_span(
        f"intentledger.{name}", record_exception=False, set_status_on_exception=False
    ) as started:
        current = TraceSpan(started)
        current.set(**attributes)
        try:
            yield current
        except Finished:
            current.set(outcome="finished")
            raise
        except BaseException as error:
            current.set(outcome=name_of(error))
            started.set_status(api.StatusCode.ERROR, name_of(error))
            raise


class Waits:
    """The claims that one call into the SDK has waited for. The core notes them, and the caller's thread ends it."""

    def __init__(self) -> None:
        self.task = self.step = ""
        self.traceparent = _traceparent()
        self._waits: dict[str, _Waited] = {}
        self.under_way: list[_Waited] | None = None
        """None while the ledger has not said what is in the way."""

    def begin(self, claims: Iterable[Claim]) -> None:
        self.under_way = [self._waits.setdefault(c.token, _Waited(c, time.time_ns())) for c in claims]
        for wait in self.under_way:
            wait.ended = None

    def pause(self) -> None:
        for wait in self.under_way or ():
            wait.ended = time.time_ns()
        self.under_way = None

    def end(self) -> None:
        """Adds a span for each claim, under the current one."""
        for wait in list(self._waits.values()):
            claim = wait.claim
            started = _api().get_tracer("intentledger").start_span("intentledger.wait", start_time=wait.began)
            TraceSpan(started).set(task=self.task, step=self.step, **_about(claim))
            started.end(wait.ended)


def _about(claim: Claim) -> dict[str, str]:
    return {"token": claim.token, "kind": claim.intent.kind, "provider": claim.provider, "claim_step": claim.step}


traceparent: ContextVar[str] = ContextVar("intentledger.traceparent", default="")
"""In the core: what has a node emit spans under the caller's. It is empty unless that is sampled."""


def _traceparent() -> str:
    current = _api().get_current_span().get_span_context()
    return f"00-{current.trace_id:032x}-{current.span_id:016x}-01" if current.trace_flags.sampled else ""


class ChoreSpans:
    """A span for each claim of a check or a cancel, in the trace that made the claim."""

    def __init__(self, name: str, claims: Sequence[Claim]) -> None:
        self._spans = [_start_under(c, name) if c.trace_id and is_on() else None for c in claims]

    def current(self) -> AbstractContextManager[object]:
        """Makes the span current if there is only one claim, on whichever thread or task enters it."""
        if len(self._spans) != 1 or self._spans[0] is None:
            return nullcontext()
        entered: AbstractContextManager[object] = _api().use_span(
            self._spans[0], record_exception=False, set_status_on_exception=False
        )
        return entered

    def end(self, index: int, outcome: str, failed: bool) -> None:
        if (started := self._spans[index]) is not None:
            TraceSpan(started).set(outcome=outcome)
            if failed:
                started.set_status(_api().StatusCode.ERROR, "error")
            started.end()


def _start_under(claim: Claim, name: str) -> Any:
    """The parent is the span that a node has emitted for the claim, whose id is made from the token."""
    api, span_id = _api(), int.from_bytes(hashlib.sha256(claim.token.encode()).digest()[:8])
    made = api.SpanContext(int(claim.trace_id, 16), span_id, True, api.TraceFlags(api.TraceFlags.SAMPLED))
    under = api.set_span_in_context(api.NonRecordingSpan(made))
    started = api.get_tracer("intentledger").start_span(f"intentledger.chore.{name}", under)
    TraceSpan(started).set(task=claim.task, **_about(claim))
    return started


@dataclass
class _Waited:
    claim: Claim
    began: int
    ended: int | None = None


def trace_id() -> str:
    """What a claim keeps of the caller's trace. It is empty if there is none."""
    api = _api()
    number = 0 if api is None else api.get_current_span().get_span_context().trace_id
    return f"{number:032x}" if number else ""
