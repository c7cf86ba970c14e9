"""Which of an orchestrator's jobs holds a step.

A try fences the earlier tries of its own job. If it fenced another job's too, that job would be retried and fence it
in turn, for ever. So each try journals its job, and one that finds the step held looks that up.
"""

from dataclasses import dataclass

from .._core import step as steps
from .._core.attempt import KEY_PREFIX, AttemptState, Step
from .._core.cluster import Cluster
from .._core.scope import Scope
from .._gen.intentledger.v1 import ledger_pb as pb
from .._gen.intentledger.v1 import review_pb
from .._values import decode, encode

_KEY = f"{KEY_PREFIX}holder"


@dataclass(frozen=True)
class Try:
    workflow: str
    job: str
    """The unit of work within the workflow."""
    is_retry: bool

    def signature(self) -> pb.Decision:
        """It goes with the Begin."""
        return pb.Decision(key=_KEY, value=encode(vars(self)))

    def has_signed(self, a: AttemptState) -> bool:
        return _KEY in a.decisions and a.decisions[_KEY].epoch == a.ref.epoch

    async def sign(self, a: AttemptState, scope: Scope) -> None:
        """For a cluster whose Begin takes no decisions."""
        await steps.decide(a, scope, _KEY, self.signature().value, True)

    async def may_fence(self, cluster: Cluster, step: Step) -> bool:
        """A workflow's new job takes the place of its older one. A holder that has not signed may be an old worker."""
        holder = await _holder(cluster, step)
        return holder is None or (holder.workflow == self.workflow and (holder.job == self.job or not self.is_retry))


async def _holder(cluster: Cluster, step: Step) -> Try | None:
    request = review_pb.GetHistoryRequest(task=step.task, newest_first=True)
    while True:
        page = await cluster.do(request, review_pb.GetHistoryResponse)
        for event in (event for event in page.events if event.step == step.name):
            if event.kind == review_pb.EventKind.DECIDED and event.key == _KEY:
                return Try(**decode(event.payload))
            if event.kind == review_pb.EventKind.BEGAN:
                return None
        if not page.next_cursor:
            return None
        request.cursor = page.next_cursor
