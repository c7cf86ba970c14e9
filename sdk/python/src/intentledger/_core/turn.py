"""The tool calls of one turn of a model, of which none is sent if one would be refused."""

import asyncio
import time
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, field

from .._signals import is_signal
from ..errors import LedgerError, NotPerformed, Refused, Withheld
from . import resolve
from .attempt import AttemptState
from .call import Unsent
from .effect import Effect
from .forecast import Verdict, judge_together, meets
from .scope import Scope

_START_WAIT = 0.25
"""How long a tool may take to start. One that has not by then is taken to be queued behind the others."""
_PLAIN_WAIT = 1.0
"""How long a first attempt waits to see whether a tool that is not itself protected makes a protected call."""
_POLL = 0.005


@dataclass(eq=False)
class Member:
    """One tool call. The thread that runs it sets the flags, and the core reads them."""

    protected: bool
    effect: Effect | None = None
    """What its arguments say that it will claim, and later what it does claim."""
    started: bool = False
    asked: bool = False
    ended: bool = False
    failure: Exception | None = None
    """Why it was turned down before it could claim: its guard refused or paused, or its arguments are bad."""
    error: Exception | None = None
    """What it ended with, before its claim or after."""
    turn: "Turn" = field(init=False)


class Turn:
    def __init__(self, members: Iterable[Member], refusal: Refused | None = None, *, in_order: bool = False) -> None:
        """With `refusal`, every call gets that. With `in_order`, each goes only if the earlier ones succeeded."""
        self.members = list(members)
        self._refusal, self._in_order = refusal, in_order
        for member in self.members:
            member.turn = self
        self._judging = asyncio.Lock()
        self._all_asked = asyncio.Event()
        """Spares the usual turn a poll. Members that end without asking do so on their own threads."""
        self._verdicts: dict[Member, Verdict] | None = None
        self._held = False

    async def admit(self, a: AttemptState, scope: Scope, member: Member, effect: Effect) -> None:
        """Returns if the member's first protected call may claim. Its later ones are its own affair."""
        if member.asked:
            return
        member.effect, member.asked, member.failure = effect, True, None
        if self._refusal is not None:
            raise self._refusal
        if len(self.members) == 1:
            return
        if all(m.asked or m.ended for m in self.members):
            self._all_asked.set()
        await scope.wait(self._judging.acquire())
        try:
            if self._verdicts is None:
                await self._gather(a, scope)
                self._verdicts = await self._judge(a, scope)
        finally:
            self._judging.release()
        verdict = self._verdicts.get(member)
        if isinstance(verdict, LedgerError):
            raise verdict
        if self._held and (verdict is None or verdict.granted):
            # If one has paused, so do the others, and all are made on the resume.
            if pause := next((m.failure for m in self.members if m.failure and is_signal(m.failure)), None):
                raise Unsent(pause)
            raise withheld()
        earlier = self._earlier_than(member)
        await _await_ends(a, scope, self._bases_of(member) + earlier)
        if any(m.error for m in earlier):
            raise withheld()

    def _bases_of(self, member: Member) -> list[Member]:
        """A payment that comes in one turn with its booking must not overtake it."""
        needs = member.effect.request.needs if member.effect else ()
        others = (m for m in self.members if m is not member)
        return [m for m in others if m.effect and any(meets(m.effect, need) for need in needs)]

    def _earlier_than(self, member: Member) -> list[Member]:
        """Leaves out those that wait for a base, which might be this one."""
        earlier = self.members[: self.members.index(member)] if self._in_order else []
        return [m for m in earlier if m.protected and not self._bases_of(m)]

    async def _gather(self, a: AttemptState, scope: Scope) -> None:
        """Waits until each member has reached its claim or has ended. No claim is held meanwhile."""

        def limit(member: Member) -> float:
            if not member.started:
                return _START_WAIT
            return a.step.patience if member.protected or a.drift.owed else _PLAIN_WAIT

        start = time.monotonic()
        while any(time.monotonic() - start < limit(m) for m in self.members if not (m.asked or m.ended)):
            await scope.wait(self._poll())

    async def _poll(self) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(_POLL):
                await self._all_asked.wait()

    async def _judge(self, a: AttemptState, scope: Scope) -> dict[Member, Verdict]:
        self._held = any(m.failure is not None for m in self.members)
        effects = {m: m.effect for m in self.members if m.effect is not None and m.failure is None}
        if len(effects) < 2 and all(m.asked or m.ended for m in self.members):
            return {}
        verdicts = dict(zip(effects, await judge_together(a, scope, list(effects.values())), strict=True))
        for member, verdict in verdicts.items():
            if isinstance(verdict, LedgerError):
                self._held = True
            elif verdict.claim is not None and verdict.claim.token in a.drift.owed and not member.asked:
                # A queued member would account for its effect only after the others had been refused over it.
                with suppress(NotPerformed):
                    await resolve.adopt(a, scope, verdict.claim.token)
        return verdicts


async def _await_ends(a: AttemptState, scope: Scope, members: list[Member]) -> None:
    start = time.monotonic()
    while any(m.started and not m.ended for m in members) and time.monotonic() - start < a.step.patience:
        await scope.wait(asyncio.sleep(_POLL))


def withheld() -> Withheld:
    return Withheld("not sent, because another call of the same turn was refused")
