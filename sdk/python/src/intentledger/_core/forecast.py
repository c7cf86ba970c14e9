"""Judges claims without making them, before something is done that a refusal would leave half done.

A forecast reads the task and writes nothing. The ledger still judges each claim that is then made.
"""

from collections.abc import Sequence
from dataclasses import dataclass

from .._model import Claim
from .._slots import overlap, same_kind, slot_of
from ..errors import Conflict, LedgerError, NotFound, OverBudget
from . import task as tasks
from .attempt import AttemptState
from .drift import drift
from .effect import Effect, differs
from .scope import Scope

Verdict = LedgerError | Claim | None
"""The refusal that a claim would get, the effect that it would be handed, or None for a grant."""


@dataclass
class Forecast:
    standing: list[Claim]
    owed: list[Claim]
    left: dict[str, int]
    """What each budget has left."""

    @classmethod
    async def read(cls, a: AttemptState, scope: Scope) -> "Forecast":
        standing, task = await scope.wait(tasks.standing(a.cluster, a.step.task))
        left = {name: b.limit - b.reserved - b.spent for name, b in task.budgets.items()}
        for claim in task.open:
            # A claim waits for these to be resolved, and each may then give its amount back.
            if claim.state in ("in_doubt", "cancelling", "stray") and claim.budget in left:
                left[claim.budget] += claim.amount
        return cls(standing, [c for c in standing if c.token in a.drift.owed], left)

    def together(self, effects: Sequence[Effect]) -> list[Verdict]:
        """The verdicts on claims that are all made. Equal intents count once."""
        slots = [slot_of(e.intent) for e in effects]
        self.owed = [c for c in self.owed if slot_of(c.intent) not in slots]
        verdicts: list[Verdict] = []
        for i, effect in enumerate(effects):
            if slots[i] in slots[:i]:
                verdicts.append(verdicts[slots.index(slots[i])])
            elif any(overlap(slots[i], earlier) for earlier in slots[:i]):
                verdicts.append(Conflict(f"CONFLICT: two calls of one turn ask for overlapping {slots[i].kind!r}"))
            else:
                verdicts.append(self._verdict(effect))
        return verdicts

    def _verdict(self, effect: Effect) -> Verdict:
        holders = [c for c in self.standing if overlap(effect.intent, c.intent)]
        held = next((c for c in holders if slot_of(c.intent) == slot_of(effect.intent)), None)
        if held is None and holders:
            return Conflict(f"CONFLICT: the slot overlaps that of claim {holders[0].token}", holders)
        if held is None:
            return self.reserve(effect)
        # Amounts are left to the ledger, since an effect shows what was charged and not what was claimed.
        same = (held.provider, held.raw_request) == (effect.request.provider, effect.request.request)
        if same or effect.if_differs == "keep":
            return held
        return self.reserve(effect, replacing=held) if effect.if_differs == "replace" else differs(held)

    def reserve(self, effect: Effect, replacing: Claim | None = None) -> LedgerError | None:
        """Judges a claim for a slot that is free, or will be once `replacing` is cancelled."""
        replaced = None if replacing is None else replacing.token
        if owed := [c for c in self.owed if same_kind(c.intent, effect.intent) and c.token != replaced]:
            return drift(owed)
        budget, amount = effect.request.budget, effect.request.amount
        if not budget:
            return None
        if budget not in self.left:
            return NotFound(f"budget {budget} is not set")
        refund = replacing.amount if replacing is not None and replacing.budget == budget else 0
        if amount > (room := self.left[budget] + refund):
            return OverBudget(f"OVER_BUDGET: {amount} does not fit in budget {budget}, which has room for {room}")
        self.left[budget] -= max(amount - refund, 0)  # Another claim may come before the refund does.
        return None
