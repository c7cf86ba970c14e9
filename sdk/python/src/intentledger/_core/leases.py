"""Renews all of a client's leases, in batches."""

import asyncio
import heapq
import itertools
import math
import time
from collections import defaultdict
from collections.abc import Callable

from .._clock import now
from .._gen.intentledger.v1 import ledger_pb as pb
from ..errors import Ended, Fenced
from .link import TICK, Link
from .nodes import Nodes
from .scope import spawn

# A client with so few leases renews them together, since a message costs a node far more than a lease in it.
_FEW = 256
_BATCH, _SHORT = 1000, 2.0
_LONGEST_SLEEP = 0.5  # A timer stands still while the machine is suspended.
RENEW_TIMEOUT = 5.0  # Bounds the batches out at a node that is alive but does not answer.


def _is_held() -> bool:
    return True


class Lease:
    __slots__ = ("confirmed", "holder", "length", "on_lost", "ref", "renew_every", "tries")

    def __init__(self, ref: pb.Attempt, length: float, sent: float, on_lost: Callable[[Exception], None]) -> None:
        self.ref, self.length = ref, length
        self.on_lost: Callable[[Exception], None] | None = on_lost
        """None once it is over, so that the attempt's memory is freed at once, with no work for the collector."""
        self.holder: Callable[[], object] = _is_held
        """A weak reference to the caller's attempt. One that is dropped can never be finished or released."""
        self.confirmed = sent
        """When the last request that the ledger honoured was sent. The lease holds for its length from then."""
        self.tries = 0
        # Most of a lease is left for finding another node. A short one needs a larger share of itself.
        self.renew_every = length / 4 if length < _SHORT else min(length / 3, 10)

    @property
    def resend_after(self) -> float:
        return min(max(self.length / 10, 4 * TICK), 1)

    def holds(self) -> bool:
        """Safe on any thread. It is no guarantee: the process may pause right after."""
        return self.on_lost is not None and now() - self.confirmed < self.length * 7 / 8


def _key(ref: pb.Attempt) -> tuple[str, str, int]:
    return ref.task, ref.step, ref.epoch


class Renewer:
    """Every live lease is in the heap once, and an ended one is dropped when it comes up.

    A renewal that fails needs no handling: its lease is already due to be looked at again.
    """

    def __init__(self, nodes: Nodes) -> None:
        self._nodes = nodes
        self._heap: list[tuple[float, int, Lease]] = []
        self._order = itertools.count()
        self._wake_at, self._timer = 0.0, asyncio.get_running_loop().call_soon(self._run)

    def add(self, lease: Lease) -> None:
        if lease.length < _SHORT:  # There would be little time for a dial once the home has failed.
            self._nodes.hurry()
        self._schedule(lease, lease.confirmed + lease.renew_every)
        self._wake_by(lease.confirmed + lease.renew_every)

    def close(self, cause: Exception) -> None:
        for _, _, lease in self._heap:
            if lease.on_lost:
                lease.on_lost(cause)

    def _schedule(self, lease: Lease, at: float) -> None:
        heapq.heappush(self._heap, (at, next(self._order), lease))

    def _wake_by(self, at: float) -> None:
        if at < self._wake_at:
            self._timer.cancel()
            self._wake_at, self._timer = at, asyncio.get_running_loop().call_later(max(at - now(), TICK), self._run)

    def _run(self) -> None:
        for link, leases in self._by_link(self._due(now())).items():
            for i in range(0, len(leases), _BATCH):
                spawn(self._renew(link, leases[i : i + _BATCH]))
        self._wake_at = math.inf
        self._wake_by(min(self._heap[0][0] if self._heap else math.inf, now() + _LONGEST_SLEEP))

    def _due(self, at: float) -> list[tuple[Lease, int]]:
        """The leases to renew now, each with the number of its earlier tries."""
        sending = []
        while self._heap and self._heap[0][0] <= at and self._nodes.links():
            lease = heapq.heappop(self._heap)[2]
            if lease.on_lost is not None and lease.holder() is None:
                lease.on_lost(Ended("the attempt was dropped without a finish or a release"))
            if lease.on_lost is None:
                continue
            if (due := lease.confirmed + lease.renew_every) > at:
                lease.tries = 0
            else:
                sending.append((lease, lease.tries))
                lease.tries += 1
                due = at + lease.resend_after
            self._schedule(lease, due)
        if any(tries == 0 for _, tries in sending):
            sending += [(lease, 0) for lease in self._early(at)]
        return sending

    def _by_link(self, sending: list[tuple[Lease, int]]) -> dict[Link, list[Lease]]:
        """Tries alternate between nodes: a lease cannot wait until one is known to be dead."""
        batches = defaultdict(list)
        for lease, tries in sending:
            if link := self._nodes.pick(lease.ref.task, tries):
                batches[link].append(lease)
        return batches

    def _early(self, at: float) -> list[Lease]:
        """Those that may as well go along with one that is due. If that fails, they are still due as before."""
        if len(self._heap) > _FEW:
            return []
        idle = (lease for _, _, lease in self._heap if lease.on_lost and lease.tries == 0)
        return [lease for lease in idle if at - lease.confirmed >= lease.renew_every / 8 and lease.holder()]

    async def _renew(self, link: Link, leases: list[Lease]) -> None:
        sent, request = now(), pb.RenewRequest(attempts=[lease.ref for lease in leases])
        answer, _ = await link.exchange(request, pb.RenewResponse, 0, time.monotonic() + RENEW_TIMEOUT)
        if not isinstance(answer, pb.RenewResponse):
            return
        fenced, unreached = set(map(_key, answer.fenced)), set(map(_key, answer.unreached))
        for lease in leases:
            if (key := _key(lease.ref)) in fenced and lease.on_lost:
                lease.on_lost(Fenced("FENCED: {}/{} epoch {} was superseded or lost its lease".format(*key)))
            elif key not in unreached:
                lease.confirmed = max(lease.confirmed, sent)
        if len(unreached) == len(leases):
            self._nodes.doubt(link, leases[0].ref.task)
