"""Which node leads each task's partition. A wrong hint costs only a hop between nodes."""

from bisect import bisect_right

from xxhash import xxh64_intdigest

from .._gen.intentledger.v1 import stream_pb as wire


class Routes:
    def __init__(self, known: wire.GetRoutesResponse) -> None:
        self._addresses = {member.id: member.addr for member in known.members}
        self._starts = [route.first_hash for route in known.routes]
        self._leaders = {i: self._addresses.get(route.leader) for i, route in enumerate(known.routes)}

    def _partition(self, task: str) -> int:
        return bisect_right(self._starts, xxh64_intdigest(task.encode())) - 1

    def leader(self, task: str) -> str | None:
        return self._leaders.get(self._partition(task)) if task else None

    def learn(self, task: str, member: int) -> None:
        if task:
            self._leaders[self._partition(task)] = self._addresses.get(member)

    def forget(self, address: str) -> None:
        self._leaders = {i: leader for i, leader in self._leaders.items() if leader != address}
