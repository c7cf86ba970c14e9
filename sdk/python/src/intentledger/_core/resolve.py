"""Adopting and cancelling."""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from typing import Literal

from .._gen.intentledger.v1 import ledger_pb as pb
from .._model import Claim
from ..errors import Conflict, Kept, NotPerformed, Unresolved
from .attempt import AttemptState
from .scope import Scope
from .wait import Wait

# To hold is to adopt provisionally: the drift guard still wants a word on it.
How = Literal["hold", "keep", "cancel", "rollback"]


async def resolve(
    a: AttemptState, wait: Wait, token: str, how: How, rebase: pb.Rebase | None = None, turn: pb.TurnRef | None = None
) -> Claim:
    """Returns the claim once it is committed, compensated or void."""
    # One at a time: the ledger refuses a seq below one that it has seen, so two would trip each other.
    # A call of a turn may wait at the ledger for another that names the same token, so it has a lock of its own.
    lock = a.resolving[token] if turn is None else asyncio.Lock()
    await wait.scope.wait(lock.acquire())
    try:
        claim = await _resolve(a, wait, token, how, rebase, turn)
    except Exception:
        a.loose = True
        raise
    finally:
        lock.release()
    if how != "hold" or claim.state != "committed":
        a.drift.accounted(token)
    if claim.state == "committed" and claim.follows is not None:
        a.drift.accounted(claim.follows.token)
    return claim


async def _resolve(
    a: AttemptState, wait: Wait, token: str, how: How, rebase: pb.Rebase | None, turn: pb.TurnRef | None
) -> Claim:
    seq, seen = next(a.seq), a.seen
    resolution = pb.Resolution.CANCEL if how in ("cancel", "rollback") else pb.Resolution.ADOPT
    while True:
        request = pb.ResolveRequest(
            attempt=a.ref,
            token=token,
            seq=seq,
            wait_ms=wait.next_ms(),
            resolution=resolution,
            provisional=how == "hold",
            rollback=how == "rollback",
            rebase=rebase,
            seen=seen,
            turn=turn,
        )
        try:
            return Claim((await a.do(wait.scope, request, pb.ResolveResponse)).claim)
        except Unresolved as refusal:
            await wait.again(refusal)


async def _hold(a: AttemptState, wait: Wait, token: str) -> None:
    # A duplicate holds its slot but is nobody's to adopt, and an amendment may have taken the claim's place.
    with suppress(Kept, Conflict):
        await resolve(a, wait, token, "hold")


async def adopt_inherited(a: AttemptState, scope: Scope) -> None:
    wait = a.wait(scope) if a.unsettled else None
    while wait and a.unsettled:
        token = a.unsettled[0]
        await _hold(a, wait, token)
        if token in a.unsettled:  # A parallel call may have come first.
            a.unsettled.remove(token)


async def clear(a: AttemptState, wait: Wait, claims: Iterable[Claim], *, every: bool) -> bool:
    """Deals with those of a refusal's claims that would stay in the way for ever. Says whether any moved.

    With `every`, it waits for all that are unresolved.
    """
    moved = False
    for claim in claims:
        ours = claim.step == a.ref.step
        if claim.state == "claimed":
            # A late copy of a Claim that was refused or given up has been granted.
            if ours and claim.epoch == a.ref.epoch and a.disown(claim.token):
                await a.fail(wait.scope, claim.token, declined=True)
                moved = True
        elif claim.state in ("committed", "duplicate", "compensated", "amended", "void"):
            continue
        elif ours or every or (claim.state == "found" and wait.long()):
            # Another step's found claim waits for a retry that may never come. Should one come
            # after all, it inherits the effect, and can still cancel it.
            await _hold(a, wait, claim.token)
            moved = True
    return moved


async def inherited(a: AttemptState, scope: Scope) -> list[Claim]:
    with a.flight(scope):
        await adopt_inherited(a, scope)
        claims = []
        for claim in map(Claim, (await a.refresh(scope)).inherited):
            with suppress(Kept, Conflict):  # It no longer stands as it did.
                cut = claim.payloads_left_out and claim.state == "committed"
                claims.append(await resolve(a, a.wait(scope), claim.token, "hold") if cut else claim)
        return [c for c in claims if c.state == "committed"]


async def adopt(
    a: AttemptState, scope: Scope, token: str, rebase: pb.Rebase | None = None, turn: pb.TurnRef | None = None
) -> Claim:
    with a.drift.accounting():
        claim = await resolve(a, a.wait(scope), token, "keep", rebase, turn)
    if claim.state != "committed":
        raise NotPerformed(f"claim {token} is {claim.state}", [claim])
    return claim


async def keep(
    a: AttemptState, scope: Scope, token: str, rebase: pb.Rebase | None, turn: pb.TurnRef | None = None
) -> Claim:
    with a.flight(scope):
        return await adopt(a, scope, token, rebase, turn)


async def cancel(a: AttemptState, scope: Scope, token: str, turn: pb.TurnRef | None, *, rollback: bool) -> Claim:
    with a.flight(scope), a.drift.accounting():
        return await resolve(a, a.wait(scope), token, "rollback" if rollback else "cancel", turn=turn)
