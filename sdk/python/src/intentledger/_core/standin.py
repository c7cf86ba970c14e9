"""Answers an attempt's requests in observe-only mode, in this process, and records its calls afterwards."""

import base64
import copy
import math
import secrets
from dataclasses import replace
from typing import Any, cast, get_args

from protobuf import Message
from xxhash import xxh64_digest

from .._gen.intentledger.v1 import ledger_pb as pb
from .._gen.intentledger.v1 import money_pb
from .._gen.intentledger.v1.review_pb import ImportRequest
from .._money import FollowUp
from ..errors import Invalid, LedgerError, NotFound, Unavailable
from . import step as steps
from .attempt import AttemptState, Step
from .cluster import Cluster, R
from .leases import Lease
from .observer import Observer
from .scope import Scope
from .unsent import UnheardReports

_NO_CHANGES = "observe-only mode cannot cancel, replace, swap or amend an effect: use a protected client"
_MAY_CANCEL = pb.IfDiffers.REPLACE, pb.IfDiffers.SWAP, pb.IfDiffers.KEEP_OR_SWAP
_UNKNOWN_NEED = pb.Claim(intent=pb.Intent())
"""Shown in place of a need that was not found. Left out, it would make a total too low."""


async def begin_observed(observer: Observer, scope: Scope, step: Step) -> AttemptState:
    def hold_for_ever(lease: Lease) -> None:
        lease.confirmed = math.inf

    stand_in = cast(Cluster, _StandIn(observer, step))
    a = await steps.begin(stand_in, hold_for_ever, scope, replace(step, allow_undone=True))
    a.observed = a.drift.observed = True
    return a


def _part(terms: money_pb.Terms, amount: int) -> money_pb.Part:
    part = money_pb.Part(purpose=terms.purpose, stated=bool(terms.purpose), amount=amount, key=terms.key)
    part.currency, part.releases_rest = terms.currency.lower(), terms.releases_rest
    return part


def _follows_up(call: pb.ClaimRequest) -> bool:
    return call.terms is not None and call.terms.purpose.name.lower() in get_args(FollowUp)


def _own_amount(claim: pb.Claim) -> int:
    return claim.part.amount if claim.part is not None and claim.part.stated else claim.amount


def _reprice(claim: pb.Claim, amount: int) -> None:
    claim.amount = amount
    if claim.part is not None:
        claim.part.amount = -amount if claim.part.amount < 0 else amount


class _StandIn:
    """As much of a Cluster as an attempt uses."""

    def __init__(self, observer: Observer, step: Step) -> None:
        self._observer, self._task, self._step = observer, step.task, step.name
        self._asked: dict[str, pb.ClaimRequest] = {}
        self._claims: dict[str, pb.Claim] = {}
        self._decisions: dict[str, pb.Decision] = {}
        self.unheard = UnheardReports(self.do)

    async def do(self, request: Message[Any], response: type[R], *, elsewhere: bool = False) -> R:
        return cast(R, await self._answer(request) or response())

    async def _answer(self, request: Message[Any]) -> object:
        """None stands for an empty answer."""
        match request:
            case pb.BeginRequest():
                return pb.BeginResponse(attempt=pb.Attempt(task=self._task, step=self._step, epoch=1), view="observed")
            case pb.ClaimRequest():
                return await self._grant(request)
            case pb.ClaimAllRequest():
                return pb.ClaimAllResponse(claims=[await self._grant(member) for member in request.claims])
            case pb.MarkRequest() if request.has_field("amount"):
                _reprice(self._claims[request.token], request.amount)
            case pb.CommitRequest():
                return pb.CommitResponse(claim=self._commit(request), finished=request.finish)
            case pb.FailRequest():
                return pb.FailResponse(claim=self._fail(request))
            case pb.ResolveRequest():
                return pb.ResolveResponse(claim=self._resolve(request))
            case pb.DecideRequest(decision=pb.Decision() as decision):
                return pb.DecideResponse(decision=self._decisions.setdefault(decision.key, decision))
        return None

    async def _grant(self, r: pb.ClaimRequest) -> pb.ClaimResponse:
        if r.follows is not None:
            raise Invalid(_NO_CHANGES)
        shown = await self._preview(r)
        needs = [_UNKNOWN_NEED] if r.needs and not shown.needs else shown.needs
        if r.dry is not None:
            if _UNKNOWN_NEED in needs:
                raise Invalid("observe-only mode could not find what this call needs, so it cannot price it")
            return pb.ClaimResponse(granted=True, needs=needs, refunded=shown.refunded)
        if shown.differs and r.if_differs in _MAY_CANCEL:  # The old effect would stand beside the new.
            raise Invalid(_NO_CHANGES)
        claim = shown.claim or pb.Claim(state=pb.ClaimState.CLAIMED, provider=r.provider, amount=r.amount)
        claim.token, claim.task, claim.step, claim.epoch = _new_token(self._task), self._task, self._step, 1
        claim.intent, claim.request, claim.budget = r.intent, r.request, r.budget
        if claim.part is None and r.terms is not None:
            claim.part = _part(r.terms, r.amount)
        self._asked[claim.token], self._claims[claim.token] = r, claim
        return pb.ClaimResponse(granted=True, claim=claim, needs=needs)

    async def _preview(self, r: pb.ClaimRequest) -> pb.ClaimResponse:
        """Empty if the call depends on no other, or the ledger does not answer. That stops only an outright change."""
        may_cancel = r.if_differs in _MAY_CANCEL and not _follows_up(r)
        if r.needs or may_cancel or _follows_up(r):
            try:
                return await self._observer.preview(self._task, r)
            except LedgerError as error:
                if may_cancel and not (r.if_differs == pb.IfDiffers.KEEP_OR_SWAP and isinstance(error, Unavailable)):
                    raise
        return pb.ClaimResponse()

    def _commit(self, r: pb.CommitRequest) -> pb.Claim:
        claim = self._claims[r.token] = copy.copy(self._claims[r.token])
        claim.state, claim.receipt, claim.pending = pb.ClaimState.COMMITTED, r.receipt, r.pending
        if r.has_field("amount"):
            _reprice(claim, r.amount)
        self._observer.record(self._import_of(claim))
        return claim

    def _fail(self, r: pb.FailRequest) -> pb.Claim:
        claim = copy.copy(self._claims[r.token])
        if not r.declined:  # It may have acted, so a protected retry must not make it again.
            call = self._import_of(claim)
            call.sent_amount, call.amount, call.amount_unknown = call.amount, 0, True
            call.token_read = not r.token_unread
            self._observer.record(call)
        claim.state = pb.ClaimState.VOID
        return claim

    def _import_of(self, claim: pb.Claim) -> ImportRequest:
        asked = self._asked[claim.token]
        call = ImportRequest(task=self._task, step=self._step, token=claim.token, observed=True)
        call.intent, call.provider, call.request = asked.intent, asked.provider, asked.request
        call.receipt, call.budget, call.amount = claim.receipt, claim.budget, _own_amount(claim)
        call.pending, call.amount_is_zero, call.if_differs = claim.pending, asked.amount_is_zero, asked.if_differs
        call.needs, call.cancel_on_loss, call.claimed_amount = asked.needs, asked.cancel_on_loss, asked.amount
        call.tool, call.decimals, call.terms = asked.tool, asked.decimals, asked.terms
        call.accounts, call.exclusive = asked.accounts, asked.exclusive
        call.tool_variant, call.other_variants = asked.tool_variant, asked.other_variants
        return call

    def _resolve(self, r: pb.ResolveRequest) -> pb.Claim:
        if r.resolution == pb.Resolution.CANCEL:
            raise Invalid(_NO_CHANGES)
        if (claim := self._claims.get(r.token)) is None or claim.state != pb.ClaimState.COMMITTED:
            raise NotFound(f"observe-only mode keeps only this attempt's calls, and none has the token {r.token!r}")
        return claim


def _new_token(task: str) -> str:
    """It ends as the ledger's do, in the top of its task's hash, so that a webhook finds the call by the token."""
    return (base64.b32encode(secrets.token_bytes(10))[:14] + base64.b32encode(xxh64_digest(task.encode()))[:6]).decode()
