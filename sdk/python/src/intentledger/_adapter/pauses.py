"""A pause is a turn that the ledger stores with the view on which a person was asked. Its id is the approval."""

from collections.abc import Mapping, Sequence
from typing import Any

from .._core import step as steps
from .._core.asks import turn_call
from .._core.attempt import AttemptState
from .._core.scope import Scope
from .._core.turn import Member, call_name, end_call
from .._gen.intentledger.v1 import ledger_pb as pb
from .._values import encode


async def pause(a: AttemptState, scope: Scope, key: str, waiting: Sequence[Member], memo: Mapping[str, Any]) -> str:
    """Returns the turn's id. `key` names the place in the conversation, and `memo` is what its resume will need."""
    request = pb.PauseTurnRequest(attempt=a.ref, key=key, seen=a.seen, memo=encode(memo) if memo else b"")
    for member in waiting:
        for call in map(turn_call, member.asks):
            call.id = call_name(member.id)
            request.calls.append(call)
    return await steps.pause(a, scope, request)


def paused_at(a: AttemptState, key: str) -> pb.PausedTurn | None:
    return next((turn for turn in a.begun.paused if turn.key == key), None)


async def carry_on(a: AttemptState, scope: Scope, turn: str) -> None:
    """The attempt takes on the turn's view, and cannot finish until its calls are made or made good."""
    with a.flight(scope):
        a.seen = (await a.refresh(scope, resumes_turn=turn)).view
    a.calls.since_pause = []


async def reject(a: AttemptState, scope: Scope, turn: str, call_ids: Sequence[str | None]) -> None:
    with a.flight(scope):
        for call_id in call_ids:
            await end_call(a, scope, turn, call_name(call_id), pb.TurnCallEnd.REJECTED)
