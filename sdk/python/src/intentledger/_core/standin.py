"""Answers an attempt's requests in observe-only mode: at once, in this process, and with a grant for every claim."""

import base64
import copy
import math
import secrets
from dataclasses import replace
from typing import Any, cast

from protobuf import Message

from .._gen.intentledger.v1 import ledger_pb as pb
from .._model import intent_from
from .._slots import overlap
from ..errors import Invalid, NotFound
from . import step as steps
from .attempt import AttemptState, Step
from .cluster import Cluster, R
from .leases import Lease
from .observer import Observer
from .scope import Scope
from .shadow import Shadow

_TOKEN_LENGTH = 20


async def begin_observed(observer: Observer, scope: Scope, step: Step) -> AttemptState:
    def hold_for_ever(lease: Lease) -> None:
        lease.confirmed = math.inf

    shadow = Shadow(observer, step)
    lenient = replace(step, requires=(), allow_undone=True)
    try:
        a = await steps.begin(cast(Cluster, _StandIn(shadow)), hold_for_ever, scope, lenient)
    except BaseException:
        shadow.ended(finished=False)
        raise
    a.observed = shadow.called
    a.broken.add_done_callback(lambda _: shadow.ended(finished=False))
    return a


class _StandIn:
    """As much of a Cluster as an attempt uses. It knows only of that attempt's calls."""

    def __init__(self, shadow: Shadow) -> None:
        self._shadow = shadow
        self._claims: dict[str, pb.Claim] = {}
        self._decisions: dict[str, pb.Decision] = {}

    async def do(self, request: Message[Any], response: type[R], *, elsewhere: bool = False) -> R:
        return cast(R, self._answer(request) or response())

    def _answer(self, request: Message[Any]) -> object:
        """None stands for an empty answer."""
        match request:
            case pb.BeginRequest():
                return pb.BeginResponse(attempt=pb.Attempt(task=request.task, step=request.step, epoch=1))
            case pb.ClaimRequest():
                return self._grant(request)
            case pb.ClaimAllRequest():
                return pb.ClaimAllResponse(claims=[self._grant(member) for member in request.claims])
            case pb.CommitRequest():
                return self._commit(request)
            case pb.FailRequest():
                return self._fail(request)
            case pb.ResolveRequest():
                return self._resolve(request)
            case pb.DecideRequest(decision=pb.Decision() as decision):
                return pb.DecideResponse(decision=self._decisions.setdefault(decision.key, decision))
            case pb.GetStandingRequest():
                return pb.GetStandingResponse(effects=[pb.StandingEffect(claim=c) for c in self._effects()])
            case pb.FinishRequest() | pb.ReleaseRequest():
                self._shadow.ended(finished=isinstance(request, pb.FinishRequest))
        return None

    def _grant(self, r: pb.ClaimRequest) -> pb.ClaimResponse:
        if r.dry is not None:
            return pb.ClaimResponse(granted=True)
        assert r.attempt is not None
        claim = pb.Claim(
            token=base64.b32encode(secrets.token_bytes(_TOKEN_LENGTH)).decode()[:_TOKEN_LENGTH],
            task=r.attempt.task,
            step=r.attempt.step,
            epoch=r.attempt.epoch,
            state=pb.ClaimState.CLAIMED,
            intent=r.intent,
            provider=r.provider,
            request=r.request,
            budget=r.budget,
            amount=r.amount,
        )
        # An effect that is not known is shown with no token. Left out, it would make a total too low.
        if r.follows is not None and r.follows.how == pb.Succession.AMEND:
            base = next(iter(self._named(pb.Need(token=r.follows.token))), pb.Claim())
            claim.amended = [*base.amended, pb.Amended(token=base.token, receipt=base.receipt, amount=base.amount)]
        needs = [base for need in r.needs for base in self._named(need) or [pb.Claim(intent=pb.Intent())]]
        self._claims[claim.token] = claim
        return pb.ClaimResponse(granted=True, claim=claim, needs=needs)

    def _effects(self) -> list[pb.Claim]:
        return [c for c in self._claims.values() if c.state == pb.ClaimState.COMMITTED]

    def _named(self, need: pb.Need) -> list[pb.Claim]:
        if need.intent is None:
            return [c for c in self._effects() if c.token == need.token]
        return [c for c in self._effects() if c.intent and overlap(intent_from(need.intent), intent_from(c.intent))]

    def _commit(self, r: pb.CommitRequest) -> pb.CommitResponse:
        claim = self._claims[r.token] = copy.copy(self._claims[r.token])
        claim.state, claim.receipt, claim.pending = pb.ClaimState.COMMITTED, r.receipt, r.pending
        if r.has_field("amount"):
            claim.amount = r.amount
        for earlier in claim.amended:
            self._claims.pop(earlier.token, None)
        if r.finish:
            self._shadow.ended(finished=True)
        return pb.CommitResponse(claim=claim, finished=r.finish)

    def _fail(self, r: pb.FailRequest) -> pb.FailResponse:
        if r.declined:
            self._shadow.declined(r.token)
        claim = copy.copy(self._claims[r.token])
        claim.state = pb.ClaimState.VOID
        return pb.FailResponse(claim=claim)

    def _resolve(self, r: pb.ResolveRequest) -> pb.ResolveResponse:
        if r.resolution == pb.Resolution.CANCEL:
            raise Invalid("observe-only mode cancels nothing: ask the provider yourself")
        for claim in self._named(pb.Need(token=r.token)):
            return pb.ResolveResponse(claim=claim)
        raise NotFound(f"observe-only mode knows only of this attempt's calls, and none has the token {r.token!r}")
