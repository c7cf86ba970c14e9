"""What a run is taken to know when it resumes calls whose own pause is not on record.

Its store may have rewritten the calls, or release 0.2.0 paused it, which kept another record. Its approvals are void.
But its model will not make the finished calls again, so their failures must still keep the step from finishing.
"""

from collections.abc import Collection, Mapping
from typing import Any

from .._core.attempt import KEY_PREFIX, AttemptState
from .._core.record import Entry
from .._gen.intentledger.v1 import ledger_pb as pb
from .._model import Intent, Span, intent_message
from .._values import decode

PAUSES = f"{KEY_PREFIX}paused/"
_PAUSES_OF_0_2 = f"{KEY_PREFIX}pause/"


def nearest(a: AttemptState, ids: Collection[str]) -> dict[str, Any]:
    """The latest pause in which one of the ids waited, less its view. With none, the failures of every pause."""
    pauses: list[dict[str, Any]] = [
        decode(decision.value) if key.startswith(PAUSES) else _upgraded(decode(decision.value))
        for key, decision in sorted(a.earlier_decisions.items(), key=lambda item: item[1].epoch)
        if key.startswith((PAUSES, _PAUSES_OF_0_2))
    ]
    for pause in reversed(pauses):
        if any(call_id in ids for call_id in pause.get("ids", ())):
            return {**pause, "view": ""}
    failures = [call for pause in pauses for call in pause["calls"] if Entry.restored(call).failed]
    return {"calls": [call | {"waiting": False} for call in failures]}


def _upgraded(old: Mapping[str, Any]) -> dict[str, Any]:
    entries = [Entry(pb.CallOutcome(end=pb.CallEnd.OBTAINED, token=token)) for token in old["effects"]]
    entries += (Entry(_failure(missed)) for missed in old["undone"])
    entries += (Entry(_failure(missed), call=call, waiting=True) for call, missed in old["awaited"].items())
    return {"calls": [entry.stored() for entry in entries], "shown": old["shown"], "ids": list(old["awaited"])}


def _failure(missed: Mapping[str, Any]) -> pb.CallOutcome:
    outcome = pb.CallOutcome(end=pb.CallEnd.FAILED, in_the_way=missed["blockers"])
    if intent := missed["intent"]:
        span = intent["span"] and Span(*intent["span"])
        outcome.intent = intent_message(Intent(intent["kind"], intent["subject"], span))
    return outcome
