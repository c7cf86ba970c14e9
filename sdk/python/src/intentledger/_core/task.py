"""Requests that belong to no attempt."""

from collections.abc import Mapping
from typing import Literal

from .._gen.intentledger.v1 import ledger_pb as pb
from .._input import whole
from .._model import Budget, Claim, Task
from .._provider import Finding, Provider, finding_message, provider_message
from ..errors import Invalid
from .cluster import Cluster

Gate = Literal["task", "step"]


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


async def set_provider(cluster: Cluster, provider: Provider) -> None:
    await cluster.do(provider_message(provider), pb.SetProviderResponse)


async def settle(cluster: Cluster, task: str, token: str, finding: Finding, note: str) -> Claim:
    message = finding_message(task, token, finding)
    message.manual, message.note = True, note
    return Claim((await cluster.do(pb.SettleRequest(findings=[message]), pb.SettleResponse)).claims[0])
