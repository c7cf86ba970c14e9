"""Requests that belong to no attempt."""

import logging
from collections.abc import Mapping
from typing import Any, Literal

from .._gen.intentledger.v1 import ledger_pb as pb
from .._input import payload, whole
from .._model import Budget, Claim, Task
from .._provider import Finding, Provider, finding_message, provider_message, remember
from .._values import decode
from ..errors import Conflict, Invalid
from .cluster import Cluster

_log = logging.getLogger("intentledger")

Gate = Literal["task", "step"]

# The states in which a claim agrees with what a person has said of it.
_AGREES = {
    "exists": ("found", "committed", "cancelling", "stray", "duplicate"),
    "barred": ("void",),
    "absent": ("void",),
    "cancelled": ("compensated",),
    "kept": ("found", "committed", "duplicate"),
}


async def set_task(cluster: Cluster, task: str, budgets: Mapping[str, int] | None, gate: Gate, version: int) -> int:
    if gate not in ("task", "step"):
        raise Invalid(f'gate must be "task" or "step", not {gate!r}')
    request = pb.SetTaskRequest(
        task=task,
        budgets={name: whole(f"budget {name!r}", limit) for name, limit in (budgets or {}).items()},
        gate=pb.Gate[gate.upper()],
        settings_version=whole("version", version),
    )
    return (await cluster.do(request, pb.SetTaskResponse)).settings_version


async def get_task(cluster: Cluster, task: str) -> Task:
    answer = await cluster.do(pb.GetTaskRequest(task=task), pb.GetTaskResponse)
    budgets = {b.name: Budget(b.limit, b.reserved, b.spent) for b in answer.budgets}
    return Task(budgets, [Claim(c) for c in answer.open], answer.settings_version)


async def effects(cluster: Cluster, task: str, after: int) -> list[Claim]:
    found: list[Claim] = []
    while True:
        request = pb.ListEffectsRequest(task=task, after_seq=whole("after", after) + len(found))
        page = await cluster.do(request, pb.ListEffectsResponse)
        found += (Claim(effect.claim) for effect in page.effects)
        if not page.more:
            return found


async def standing(cluster: Cluster, task: str) -> tuple[list[Claim], Task]:
    """The effects that are committed and not being cancelled, and the task."""
    # In this order, a cancellation that moves on between the two reads shows in one of them.
    state = await get_task(cluster, task)
    latest = {c.token: c for c in await effects(cluster, task, 0)}
    cancelling = {c.token for c in state.open if c.state == "cancelling"}
    return [c for c in latest.values() if c.state == "committed" and c.token not in cancelling], state


async def set_provider(cluster: Cluster, provider: Provider, version: int | None) -> int:
    request = provider_message(provider)
    request.version = whole("version", version or 0)
    try:
        stands = (await cluster.do(request, pb.SetProviderResponse)).version
    except Conflict as refusal:
        if version is not None:
            raise
        # The longer bound is the safe one, and failing here would keep a restarted worker from serving.
        _log.warning("the settings of provider %r stay as they are: %s", provider.name, refusal)
        stands = refusal.version
    remember(provider)
    return stands


async def _record(cluster: Cluster, finding: pb.Finding) -> Claim:
    return Claim((await cluster.do(pb.SettleRequest(findings=[finding]), pb.SettleResponse)).claims[0])


async def _correct(cluster: Cluster, finding: pb.Finding, wrong: Any) -> Claim:
    finding.corrects = wrong.raw_receipt if isinstance(wrong, Claim) else payload("corrects", wrong)
    try:
        return await _record(cluster, finding)
    except Conflict as refusal:
        # The same receipt is other bytes if a person typed it, or another SDK stored it.
        if not refusal.claims or refusal.claims[0].receipt != decode(finding.corrects):
            raise
        finding.corrects = refusal.claims[0].raw_receipt
    return await _record(cluster, finding)


async def settle(cluster: Cluster, task: str, token: str, finding: Finding, note: str, corrects: Any) -> Claim:
    message = finding_message(task, token, finding)
    message.manual, message.note = True, note
    claim = await (_record(cluster, message) if corrects is None else _correct(cluster, message, corrects))
    # The ledger ignores a finding that does not fit the claim's state, and answers as for any other.
    if claim.state not in _AGREES.get(finding.outcome, (claim.state,)):
        raise Conflict(f"CONFLICT: claim {token} is {claim.state}, so {finding.outcome!r} was not recorded", [claim])
    other_receipt = finding.receipt is not None and claim.receipt != decode(message.receipt)
    other_amount = finding.amount is not None and claim.amount != finding.amount
    if finding.outcome == "exists" and (other_receipt or other_amount):
        raise Conflict(
            f"CONFLICT: claim {token} is already on record with another receipt or amount; see corrects", [claim]
        )
    return claim
