"""Answers an attempt's requests in observe-only mode, in this process, and records its calls afterwards."""

import base64
import copy
import math
import secrets
from contextlib import suppress
from dataclasses import replace
from typing import Any, cast, get_args

from protobuf import Message
from xxhash import xxh64_digest

from .._gen.intentledger.v1 import ledger_pb as pb
from .._gen.intentledger.v1 import money_pb
from .._gen.intentledger.v1.review_pb import ImportRequest
from .._model import Claim
from .._money import FollowUp
from ..errors import Invalid, LedgerError, NotFound
from . import step as steps
from .attempt import AttemptState, Step
from .cluster import Cluster, R
from .leases import Lease
from .level import FULL_LEVEL
from .observer import Observer
from .scope import Scope

_NO_CHANGES = "observe-only mode cannot cancel, replace, swap or amend an effect: use a protected client"
_UNKNOWN_NEED = pb.Claim(intent=pb.Intent())
"""Shown in place of a need that was not found. Left out, it would make a total too low."""


async def begin_observed(observer: Observer, scope: Scope, step: Step) -> AttemptState:
    def hold_for_ever(lease: Lease) -> None:
        lease.confirmed = math.inf

    stand_in = cast(Cluster, _StandIn(observer, step))
    a = await steps.begin(stand_in, hold_for_ever, scope, replace(step, allow_undone=True))
    a.observed = a.drift.observed = True
    return a


def _repeats(call: pb.ClaimRequest, held: Claim) -> bool:
    same_call = (call.provider, call.request) == (held.provider, held.raw_request)
    return same_call and (held.amount_unknown or call.amount in (0, held.amount)) and not held.unfounded


def _part(terms: money_pb.Terms, amount: int) -> money_pb.Part:
    part = money_pb.Part(purpose=terms.purpose, stated=bool(terms.purpose), amount=amount, key=terms.key)
    part.currency, part.releases_rest = terms.currency.lower(), terms.releases_rest
    return part


def _follows_up(claim: pb.Claim) -> bool:
    return claim.part is not None and claim.part.purpose.name.lower() in get_args(FollowUp)


def _follow_up(claim: pb.Claim, sale: pb.Claim) -> None:
    """Gives a call what its tool may read of its sale."""
    assert claim.part is not None
    last = pb.Amended(token=sale.token, receipt=sale.receipt, amount=sale.amount, request=sale.request, part=sale.part)
    claim.amended, shown = [*sale.amended, last], Claim(sale)
    claim.part.sale, claim.part.currency = shown.sale, claim.part.currency or shown.currency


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

    async def do(self, request: Message[Any], response: type[R], *, elsewhere: bool = False) -> R:
        return cast(R, await self._answer(request) or response())

    async def _answer(self, request: Message[Any]) -> object:
        """None stands for an empty answer."""
        match request:
            case pb.BeginRequest():
                return pb.BeginResponse(
                    attempt=pb.Attempt(task=self._task, step=self._step, epoch=1), view="observed", level=FULL_LEVEL
                )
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
        needs = await self._needs(r)
        if r.dry is not None:
            if _UNKNOWN_NEED in needs:
                raise Invalid("observe-only mode could not find what this call needs, so it cannot price it")
            return pb.ClaimResponse(granted=True, needs=needs)
        await self._refuse_change(r)
        token = _new_token(self._task)
        claim = pb.Claim(token=token, task=self._task, step=self._step, epoch=1, state=pb.ClaimState.CLAIMED)
        claim.intent, claim.provider, claim.request = r.intent, r.provider, r.request
        claim.budget, claim.amount = r.budget, r.amount
        if r.terms is not None:
            claim.part = _part(r.terms, r.amount)
        if _follows_up(claim) and (sale := await self._sale(r)) is not None:
            _follow_up(claim, sale)
        self._asked[token], self._claims[token] = r, claim
        return pb.ClaimResponse(granted=True, claim=claim, needs=needs)

    async def _sale(self, r: pb.ClaimRequest) -> pb.Claim | None:
        """None if it is not on record, as for a hold from before the roll-out. The call goes out all the same."""
        try:
            (standing,) = await self._observer.standing(self._task, [r.intent])
        except LedgerError:
            return None
        named = r.terms.of if r.terms is not None else ""
        sales = [c for c in standing if named in ("", c.token, *(part.token for part in c.amended))]
        return sales[0] if len(sales) == 1 else None

    async def _refuse_change(self, r: pb.ClaimRequest) -> None:
        """This mode cancels nothing, so a change would leave the old effect standing beside the new."""
        if r.follows is not None:
            raise Invalid(_NO_CHANGES)
        if r.if_differs not in (pb.IfDiffers.REFUSE, pb.IfDiffers.KEEP):
            (holders,) = await self._observer.standing(self._task, [r.intent])
            if not all(_repeats(r, Claim(held)) for held in holders):
                raise Invalid(_NO_CHANGES)

    async def _needs(self, r: pb.ClaimRequest) -> list[pb.Claim]:
        if not r.needs:
            return []
        with suppress(LedgerError):
            found = await self._observer.standing(self._task, [need.intent for need in r.needs])
            named = [[c for c in cs if need.token in ("", c.token)] for need, cs in zip(r.needs, found, strict=True)]
            if all(named):
                return sorted({c.token: c for cs in named for c in cs}.values(), key=lambda c: c.commit_seq)
        return [_UNKNOWN_NEED]

    def _commit(self, r: pb.CommitRequest) -> pb.Claim:
        claim = self._claims[r.token] = copy.copy(self._claims[r.token])
        claim.state, claim.receipt, claim.pending = pb.ClaimState.COMMITTED, r.receipt, r.pending
        if r.has_field("amount"):
            _reprice(claim, r.amount)
        self._record(claim, unclear=False)
        return claim

    def _fail(self, r: pb.FailRequest) -> pb.Claim:
        claim = copy.copy(self._claims[r.token])
        if not r.declined:  # It may have acted, so a protected retry must not make it again.
            self._record(claim, unclear=True)
        claim.state = pb.ClaimState.VOID
        return claim

    def _record(self, claim: pb.Claim, *, unclear: bool) -> None:
        """An unclear call has an unknown amount, which lists it for a person."""
        if _follows_up(claim):
            self._observer.record_follow_up(Claim(claim), unclear=unclear)
            return
        asked = self._asked[claim.token]
        call = ImportRequest(task=self._task, step=self._step, token=claim.token, observed=True)
        call.intent, call.provider, call.request = asked.intent, asked.provider, asked.request
        call.receipt, call.budget, call.amount = claim.receipt, claim.budget, 0 if unclear else claim.amount
        call.amount_unknown, call.pending = unclear, claim.pending
        call.needs, call.cancel_on_loss, call.claimed_amount = asked.needs, asked.cancel_on_loss, asked.amount
        call.tool, call.decimals, call.terms = asked.tool, asked.decimals, asked.terms
        call.accounts, call.exclusive = asked.accounts, asked.exclusive
        self._observer.record(call)

    def _resolve(self, r: pb.ResolveRequest) -> pb.Claim:
        if r.resolution == pb.Resolution.CANCEL:
            raise Invalid(_NO_CHANGES)
        if (claim := self._claims.get(r.token)) is None or claim.state != pb.ClaimState.COMMITTED:
            raise NotFound(f"observe-only mode keeps only this attempt's calls, and none has the token {r.token!r}")
        return claim


def _new_token(task: str) -> str:
    """It ends as the ledger's do, in the top of its task's hash, so that a webhook finds the call by the token."""
    return (base64.b32encode(secrets.token_bytes(10))[:14] + base64.b32encode(xxh64_digest(task.encode()))[:6]).decode()
