"""Replays an observed attempt as a protected one, to learn the ledger's verdicts.

The replay has a task of its own, in which no protected worker looks, and its calls do nothing.
"""

import hashlib
from contextlib import suppress
from functools import partial

from .._gen.intentledger.v1 import ledger_pb as pb
from .._model import Performed
from .._options import EffectOptions
from ..errors import Conflict, Fenced, Finished, LedgerError, NotFound, Refused, TaskClosed, name_of
from . import step as steps
from . import task as tasks
from .attempt import AttemptState, Step
from .effect import Effect
from .observer import BACKLOG_FULL, SHADOW, Observer, record
from .scope import Scope


class Shadow:
    """Its public methods return at once."""

    def __init__(self, observer: Observer, step: Step) -> None:
        self._observer, self._cluster, self._step = observer, observer.cluster, step
        self._task = f"{SHADOW.name}/{step.task}"
        self._attempt: AttemptState | LedgerError = BACKLOG_FULL
        self._has_budgets = False
        self._over = observer.full
        if not self._over:
            observer.later(step.task, self._begin)

    def called(self, effect: Effect, token: str) -> None:
        """Records a call as made as soon as it starts, so that a worker which dies in it leaves a trace."""
        if self._over or self._observer.full:
            self._observer.unjudged(BACKLOG_FULL)
        else:
            self._observer.later(self._step.task, partial(self._judge, effect, token))

    def declined(self, token: str) -> None:
        """Frees the slot of a call that is known to have had no effect."""
        if not self._over and not self._observer.full:
            self._observer.later(self._step.task, lambda scope: scope.wait(self._free(token)))

    def ended(self, *, finished: bool) -> None:
        """It is queued however full the backlog is, or the replay's lease would be renewed for ever."""
        if not self._over:
            self._over = True
            self._observer.later(self._step.task, partial(self._end, finished))

    async def _begin(self, scope: Scope) -> None:
        # It takes the step over, since the application's attempt is not waiting for a dead one's lease.
        step = Step(self._task, self._step.name, rank=self._step.rank, takeover=True)
        try:
            self._attempt = await self._observer.begin(scope, step)
        except LedgerError as error:
            self._attempt = error

    async def _judge(self, effect: Effect, token: str, scope: Scope) -> None:
        try:
            verdict = _verdict(await self._perform(scope, effect, token))
        except (Refused, Finished, Fenced, TaskClosed) as refusal:
            verdict = name_of(refusal)
        except LedgerError as error:
            self._observer.unjudged(error)
            return
        await self._observer.judged(scope, self._step, effect, verdict)

    async def _perform(self, scope: Scope, effect: Effect, token: str) -> Performed:
        if isinstance(self._attempt, LedgerError):
            raise self._attempt
        asked = effect.request
        # It has no needs: once unfounded, it would be listed for a person.
        options: EffectOptions = {
            "provider": SHADOW.name,
            "request": hashlib.sha256(asked.provider.encode() + b"\0" + asked.request).hexdigest(),
            "budget": asked.budget,
            "amount": asked.amount,
            "if_differs": effect.if_differs,
        }
        if asked.follows is not None:
            base = await scope.wait(self._counterpart(asked.follows.token))
            options |= {"amends": base} if asked.follows.how == pb.Succession.AMEND else {"replaces": base}
        if asked.budget and not self._has_budgets:
            await scope.wait(self._copy_budgets())
        return await record(self._attempt, scope, effect.intent, options, token)

    async def _counterpart(self, token: str) -> str:
        """The token in the shadow task of the call that carried this one."""
        for claim in await tasks.committed(self._cluster, self._task):
            if claim.receipt == token:
                return claim.token
        raise NotFound(f"no call under the token {token} is on record")

    async def _copy_budgets(self) -> None:
        """Gives the shadow task the limits of the real one, whoever has set those."""
        source = await tasks.get_task(self._cluster, self._step.task)
        target = await tasks.get_task(self._cluster, self._task)
        limits = {name: budget.limit for name, budget in (target.budgets | source.budgets).items()}
        with suppress(Conflict):  # Another worker has just copied them.
            await tasks.set_task(self._cluster, self._task, limits, "task", target.version)
        self._has_budgets = True

    async def _free(self, token: str) -> None:
        with suppress(NotFound):  # It was never granted.
            await tasks.report(self._cluster, await self._counterpart(token), "ended", None, None, "")

    async def _end(self, finished: bool, scope: Scope) -> None:
        if isinstance(self._attempt, LedgerError):
            return
        if finished:
            with suppress(LedgerError):  # After a refusal the step stays open, as it would under protection.
                await steps.finish(self._attempt, scope, b"")
        await steps.release(self._attempt)


def _verdict(done: Performed) -> str:
    if done.existed:
        return "repeat"
    follows = done.claim.follows
    return "replaced" if follows is not None and follows.how != "amend" else "granted"
