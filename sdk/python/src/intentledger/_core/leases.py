"""Renews all of a client's leases, in batches."""

import asyncio
import heapq
import itertools
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress

from .._clock import now
from .._gen.intentledger.v1 import ledger_pb as pb
from ..errors import Fenced
from .cluster import RENEW_BATCH, Cluster, wrap
from .link import TICK, Link
from .scope import spawn

# A client with so few leases renews them together, since a message costs a node far more than a lease in it.
_FEW = 256
_TIMEOUT = 5.0  # Bounds the batches out at a node that is alive but does not answer.


class Lease:
    def __init__(self, ref: pb.Attempt, length: float, sent: float, on_lost: Callable[[Exception], None]) -> None:
        self.ref, self.length, self.on_lost = ref, length, on_lost
        self.confirmed = sent
        """When the last request that the ledger honoured was sent. The lease holds for its length from then."""
        self.over = False
        self.tries = 0
        # Most of a lease is left for finding another node. A short one needs a larger share of itself.
        self.renew_every = length / 4 if length < 2 else min(length / 3, 10)
        self.resend_after = min(max(length / 10, 4 * TICK), 1)

    def holds(self) -> bool:
        """Safe on any thread. It is no guarantee: the process may pause right after."""
        return not self.over and now() - self.confirmed < self.length * 7 / 8


def _key(ref: pb.Attempt) -> tuple[str, str, int]:
    return ref.task, ref.step, ref.epoch


def _lost(ref: pb.Attempt) -> Fenced:
    return Fenced("FENCED: {}/{} epoch {} was superseded or lost its lease".format(*_key(ref)))


async def renew_if_late(cluster: Cluster, ref: pb.Attempt, length: float, confirmed: float) -> float:
    """Renews a lease that a slow node has half used up. Takes and returns the time when it was last confirmed."""
    for elsewhere in (True, False):  # Either may prove to be the slow node.
        sent = now()
        if sent - confirmed <= length / 2:
            break
        answer = await cluster.renew_together(ref, elsewhere=elsewhere)
        if ref in answer.fenced:
            raise _lost(ref)
        if ref not in answer.unreached:
            confirmed = sent
    return confirmed


class Renewer:
    """Every live lease is in the heap once, and an ended one is dropped when it comes up.

    A renewal that fails needs no handling: its lease is already due to be looked at again.
    """

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._heap: list[tuple[float, int, Lease]] = []
        self._order = itertools.count()
        spawn(self._run())

    def add(self, lease: Lease) -> None:
        self._schedule(lease, lease.confirmed + lease.renew_every)

    def close(self, cause: Exception) -> None:
        for _, _, lease in self._heap:
            lease.on_lost(cause)

    def _schedule(self, lease: Lease, at: float) -> None:
        heapq.heappush(self._heap, (at, next(self._order), lease))

    async def _run(self) -> None:
        while True:
            await asyncio.sleep(TICK)
            for link, leases in self._due(now()).items():
                for i in range(0, len(leases), RENEW_BATCH):
                    spawn(self._renew(link, leases[i : i + RENEW_BATCH]))

    def _due(self, at: float) -> dict[Link, list[Lease]]:
        links, batches = self._cluster.links(), defaultdict(list)
        while links and self._heap and self._heap[0][0] <= at:
            lease = heapq.heappop(self._heap)[2]
            if lease.over:
                continue
            if (due := lease.confirmed + lease.renew_every) > at:
                lease.tries = 0
            else:
                # Each try goes to another node: a lease cannot wait until one is known to be dead.
                batches[links[lease.tries % len(links)]].append(lease)
                lease.tries += 1
                due = at + lease.resend_after
            self._schedule(lease, due)
        if any(lease.tries == 1 for leases in batches.values() for lease in leases):
            batches[links[0]].extend(self._early(at))
        return batches

    def _early(self, at: float) -> list[Lease]:
        """Those that may as well go along with one that is due. If that fails, they are still due as before."""
        if len(self._heap) > _FEW:
            return []
        idle = (lease for _, _, lease in self._heap if not lease.over and lease.tries == 0)
        return [lease for lease in idle if at - lease.confirmed >= lease.renew_every / 8]

    async def _renew(self, link: Link, leases: list[Lease]) -> None:
        sent, result = now(), None
        with suppress(TimeoutError):
            async with asyncio.timeout(_TIMEOUT):
                result = await link.exchange(*wrap(pb.RenewRequest(attempts=[lease.ref for lease in leases])))
        if result is None or result.response is None or not isinstance(result.response.value, pb.RenewResponse):
            return
        fenced = set(map(_key, result.response.value.fenced))
        unreached = set(map(_key, result.response.value.unreached))
        for lease in leases:
            if (key := _key(lease.ref)) in fenced:
                lease.on_lost(_lost(lease.ref))
            elif key not in unreached:
                lease.confirmed = max(lease.confirmed, sent)
        if len(unreached) == len(leases):
            self._cluster.doubt(link)
