"""Which nodes to connect to, and which of them gets a request.

A handshake costs a node as much as forwarding a dozen requests, and a fleet's new workers come by the thousand.
So a client connects to one node, its home, which forwards for it. It then dials in the background, one node at
a time: a standby in another rack, and each leader that it uses enough. Any node serves any request.
"""

import asyncio
import math
import random
import time
from bisect import bisect_right
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

from xxhash import xxh64_intdigest

from .._gen.intentledger.v1 import stream_pb as wire
from .._settings import Address, Settings, parse_address
from ..errors import Denied, Invalid, LedgerError, Unavailable
from .link import HEARTBEAT, TICK, Link
from .scope import spawn

_DIAL_PAYS, _SWEEP_EVERY = 10, 60.0  # So many requests for a leader, within one sweep, are worth a connection.
_DIAL_PAYS_IN_CROWD, _KEEP_PAYS_IN_CROWD = 60, 20  # A node that has thousands feels the memory of each.
_STANDBY_WITHIN = 5.0  # It is dialled in the second half of this, when a rush of new workers is over.
_DIAL_TURN, _URGENT_DIAL_TURN = 1.0, 0.25  # How long a dial holds up the next.
# A node's kernel accepts a connection however busy the node is. So while no node is up, a dial that has not got that
# far holds up the next only for this long, and each further one for twice as long.
_CONNECT_TURN = 0.01
# After a reset in a crowd, every node has a line of handshakes. Clients that took those for frozen nodes would dial on,
# and the lines would never end. So for a while a dial holds up the next for longer, and time limits are stretched.
_PATIENT_FOR, _PATIENT_DIAL_TURN, _PATIENCE_TIMES = 15.0, 3.0, 4
# The first is short beside any lease. It doubles, so that a fleet does not bury a slow node in connections.
_REDIAL, _LONG_REDIAL, _STRANGER_REDIAL = 0.1, 1.0, 10.0


def _jittered(seconds: float) -> float:
    return random.uniform(0.5, 1) * seconds


@dataclass(eq=False)
class _Node:
    address: Address
    known: bool = False
    """It is a seed, or has answered before. Any other may be out of reach for good."""
    was_seed: bool = False
    """It was one before the ledger moved. The ledger may come back to it."""
    rack: str = ""
    """Empty unless it is a working member. In a cluster that spans sites, each site counts as one rack."""
    link: Link | None = None
    failure: LedgerError | None = None
    demand: int = 0
    turn: int = field(default_factory=lambda: random.randrange(1 << 16))
    dialled_at: float = -math.inf
    pause: float = 0
    was_reset: bool = False
    """Its last link had lasted, and then broke without falling silent. It can resume the TLS session."""


class Nodes:
    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self._seeds = [_Node(address, known=True) for address in settings.addresses]
        self._nodes = {str(seed.address): seed for seed in self._seeds}
        self._up: dict[Link, _Node] = {}  # The first is the home. One that fails goes last.
        self._dials: dict[_Node, asyncio.Task[None]] = {}
        self._standby_at, self._patient_until = math.inf, 0.0
        self._handshake_at = -math.inf  # The turn of the last dial that connected while no node was up.
        self._next_dial: asyncio.TimerHandle | None = None
        self._routes, self._stale = wire.GetRoutesResponse(), False
        self._members: dict[int, _Node] = {}
        self._spans_sites, self._leading_site = False, ""
        self._starts: list[int] = []
        self._leaders: list[_Node | None] = []  # By partition. A wrong hint costs only a hop.
        self._mixed, self.crowded, self._generation = "", False, 0
        self._requests, self._busy = 0, False  # Since the last sweep; and whether they are worth a standby in a crowd.
        self._uses_all = False  # They are worth a connection to every leader.
        self._changed = asyncio.Event()
        self._later = asyncio.get_running_loop().call_later
        self._next_look = self._later(0, self._look, 0)
        self._later(_SWEEP_EVERY, self._sweep)

    def links(self) -> list[Link]:
        """Safe on any thread."""
        return [link for link in list(self._up) if link.in_use]

    def _partition(self, task: str) -> int:
        return bisect_right(self._starts, xxh64_intdigest(task.encode())) - 1

    def pick(self, task: str, tries: int = 0) -> Link | None:
        """The task's leader if that has a link, or else the home. Every second try goes elsewhere."""
        leader = self._leaders[self._partition(task)] if task and self._leaders else None
        usual = leader.link if leader and leader.link and leader.link.in_use else next(iter(self.links()), None)
        if self._mixed or usual is None:
            return None
        others = [link for link in self._avoiding(usual) if link.in_use][:-1] if tries % 2 else []
        return others[tries // 2 % len(others)] if others else usual

    async def await_link(self, task: str, deadline: float) -> Link | None:
        while (link := self.pick(task)) is None and time.monotonic() < deadline:
            if self._mixed:
                raise Invalid(self._mixed)
            if isinstance(failure := self.trouble(), Denied):
                raise Denied(str(failure))
            with suppress(TimeoutError):
                async with asyncio.timeout(deadline - time.monotonic()):
                    await self._changed.wait()
        return link

    def trouble(self) -> LedgerError | None:
        """Why the seeds are down. It is a denial only if all are, since one node's word may be its own fault."""
        failures = [seed.failure for seed in self._seeds if seed.failure]
        denials = [failure for failure in failures if isinstance(failure, Denied)]
        if denials and len(failures) == len(self._seeds):
            return denials[0]
        return next((failure for failure in failures if failure not in denials), None)

    def served(self, task: str, link: Link, member: int) -> None:
        """Notes who led a request that went through `link`, and counts it towards a dial."""
        leader = self._leaders[self._partition(task)] = self._members.get(member) if member else self._up.get(link)
        self._requests += 1
        self._busy |= self._requests >= _DIAL_PAYS_IN_CROWD
        self._uses_all |= self._requests >= self._all_pay()
        if leader is None:
            self._stale = True
        else:
            leader.demand += self._dial_pays() if self._better_home(leader, self._up.get(link)) else 1

    def doubt(self, link: Link, task: str = "") -> None:
        """Turns traffic away from a node that does not serve. If it is cut off, so may all be that have links."""
        self._leaders = [None if leader is self._up.get(link) else leader for leader in self._leaders]
        self._up, self._standby_at = {other: self._up[other] for other in self._avoiding(link)}, 0
        for member in self._routes.routes[self._partition(task)].replicas if task else ():
            if member in self._members:
                self._members[member].demand += max(self._dial_pays() // 2, 1)

    def hurry(self) -> None:
        """Has a standby dialled now, if there is none."""
        if self._patience() == 1:
            self._standby_at = 0

    def _avoiding(self, link: Link) -> list[Link]:
        """All links, with this one last and the others of its rack before it, since a rack fails as a whole."""
        rack = self._up[link].rack if link in self._up else None
        return sorted(self._up, key=lambda other: (other is link, self._up[other].rack == rack))

    def _racks(self, without: Link | None = None) -> set[str]:
        return {self._up[link].rack for link in self.links() if link is not without} - {""}

    def _better_home(self, node: _Node | None, home: _Node | None) -> bool:
        """Whether only the first is in the site that has all the leaders."""
        return bool(self._leading_site and node and home and node.rack == self._leading_site != home.rack)

    def _patience(self) -> int:
        return _PATIENCE_TIMES if time.monotonic() < self._patient_until else 1

    def _dial_pays(self) -> int:
        return 1 if self._uses_all else self._one_pays()

    def _one_pays(self) -> int:
        return _DIAL_PAYS_IN_CROWD // self._forward_cost() if self.crowded else _DIAL_PAYS

    def _all_pay(self) -> int:
        """A hash spreads tasks over the leaders, so the sum foretells each one's share better than its own count."""
        return self._one_pays() * len(self._members)

    def _forward_cost(self) -> int:
        """A forward shares the packets of replication among 3 nodes, but not among 30."""
        return min(max(len(self._members) // 3, 1), _DIAL_PAYS_IN_CROWD // _DIAL_PAYS) if self._busy else 1

    def _keeps_standby(self) -> bool:
        """In a crowd, a client that asks little has one only to leave a seed that too many have as their home."""
        at_seed = next(iter(self._up.values()), None) in self._seeds
        return not self.crowded or self._busy or (at_seed and 2 * len(self._seeds) <= len(self._members))

    def _look(self, slept: float) -> None:
        """It comes once a heartbeat, and once a tick while a link is in doubt."""
        now, pause = time.monotonic(), HEARTBEAT
        for link in list(self._up):
            if link.look(now, slept / self._patience(), is_last=self.links() == [link]):
                pause = TICK
            if link.silent >= self._settings.silence / 2:
                self.hurry()
        self._dial_next()
        self._next_look = self._later(pause, self._look, pause)

    def _sweep(self) -> None:
        """Closes the links that did not pay, other than a home and a standby.

        Routes come with each dial. So if an answer has named an unknown member, it also closes the newest link.
        """
        self._uses_all &= self._requests >= self._all_pay() * _KEEP_PAYS_IN_CROWD // _DIAL_PAYS_IN_CROWD
        self._requests, self._busy = 0, self._busy and self._requests >= _KEEP_PAYS_IN_CROWD
        keep_pays = _KEEP_PAYS_IN_CROWD // self._forward_cost()
        for link in self.links()[1:]:
            node = self._up[link]
            unpaid = not link.used or (self.crowded and node.demand < keep_pays and not link.owes())
            is_spare = len(self._racks(without=link)) > 1 or not self._keeps_standby()
            if unpaid and not self._uses_all and node.rack and is_spare:
                link.close()
            link.used = False
        if self._stale and len(links := self.links()) > 1:
            links[-1].close()
        for node in self._nodes.values():
            node.demand = 0
        self._later(_SWEEP_EVERY, self._sweep)

    def _dial_next(self) -> None:
        now, racks, is_up = time.monotonic(), self._racks(), bool(self.links())
        needs_standby = len(racks) < 2 and now >= self._standby_at and (self._standby_at == 0 or self._keeps_standby())
        turn = min(_URGENT_DIAL_TURN * len(self._dials), _DIAL_TURN) if needs_standby or not is_up else _DIAL_TURN
        latest = max((node.dialled_at for node in self._dials), default=-math.inf)
        if patient := now < self._patient_until:
            turn = _PATIENT_DIAL_TURN * len(self._dials)
        elif not is_up and self._handshake_at < latest:
            turn = min(_CONNECT_TURN * 2 ** min(len(self._dials) - 1, 8), _DIAL_TURN)
        if now < latest + turn:
            self._dial_in(latest + turn - now)
            return

        def is_wanted(node: _Node) -> bool:
            hurry = not is_up and node.known and not isinstance(node.failure, Denied)
            if node.link or node in self._dials or now < node.dialled_at + (_REDIAL / 2 if hurry else node.pause):
                return False
            if not node.rack:  # Such a seed may be the only way in, or lead to another cluster.
                return node in self._seeds or (node.was_seed and not is_up)
            pays = node.demand >= self._dial_pays() and not (self.crowded and now < self._standby_at)
            return not is_up or pays or (needs_standby and not patient and node.rack not in racks)

        def rank(node: _Node) -> tuple[int, float, int]:
            return 0 if is_up else -node.known - node.was_reset, node.dialled_at, node.turn

        if wanted := [node for node in self._nodes.values() if is_wanted(node)]:
            node = min(wanted, key=rank)
            node.dialled_at, node.turn, self._dials[node] = now, node.turn + 1, spawn(self._connect(node))
            self._dial_in(_CONNECT_TURN)

    def _dial_in(self, seconds: float) -> None:
        if self._next_dial is not None:
            self._next_dial.cancel()
        self._next_dial = self._later(seconds, self._dial_next)

    def _handshake_delay(self) -> float:
        """How long a dial that has just connected must wait before it says anything.

        A distant client connects to several nodes before the first has answered, and only one should pay a handshake.
        """
        if self.links():
            return 0
        now = time.monotonic()
        self._handshake_at = max(now, self._handshake_at + _URGENT_DIAL_TURN) if len(self._dials) > 1 else now
        return self._handshake_at - now

    async def _connect(self, node: _Node) -> None:
        link = Link(node.address, self._settings, self._announce, partial(self._report_silent, node))
        known = wire.GetRoutesRequest(known_cluster=self._routes.cluster, known_version=self._routes.version)
        known.generation = self._generation
        link.dial_timeout *= self._patience()
        try:
            node.failure = await link.run(node.turn, known, self._handshake_delay, partial(self._linked, node, link))
        finally:
            self._dials.pop(node, None)
        lasted = link in self._up and time.monotonic() - node.dialled_at >= _LONG_REDIAL
        node.was_reset = lasted and link.broke
        if link in self._up:
            self._standby_at = time.monotonic() + _jittered(_STANDBY_WITHIN)
            node.pause = 0 if lasted else node.pause
            self._up = {other: self._up[other] for other in self._avoiding(link)[:-1]}
        if node.was_reset and self.crowded and not self.links():
            self._patient_until = time.monotonic() + _PATIENT_FOR + _jittered(_STANDBY_WITHIN)
        longest = _LONG_REDIAL if node.known else _STRANGER_REDIAL
        node.link, node.demand, node.pause = None, 0, _jittered(min(max(3 * node.pause, _REDIAL), longest))
        self._announce()

    def _follow_ledger(self, node: _Node, routes: wire.GetRoutesResponse) -> None:
        """Raises unless the node's cluster has this client's ledger, which may have moved there."""
        if self._routes.cluster not in ("", routes.cluster, *routes.predecessors):
            # Each would grant the same slot. A member's address may just lead astray.
            if node in self._seeds and routes.cluster not in self._routes.predecessors:
                self._mixed = f"{node.address} and this client's other addresses belong to different clusters"
            raise Unavailable(f"node {node.address} belongs to another cluster")
        if routes.moved_to is None and self._routes.cluster not in routes.predecessors:
            return
        for link in self._up:
            link.close()
        if routes.moved_to is not None:  # The old seeds stay: one may be a load balancer that is the only way in.
            for addr in routes.moved_to.addrs:
                seed = self._nodes.setdefault(addr, _Node(parse_address(addr)))
                seed.known, self._seeds = True, [*dict.fromkeys([*self._seeds, seed])]
            raise Unavailable(f"node {node.address}: the ledger has moved to another cluster")
        members = {member.addr for member in routes.members}  # Some third cluster may take the old addresses.
        for seed in self._seeds:
            seed.was_seed = True
        self._seeds = [n for n in self._nodes.values() if n.was_seed and (n is node or str(n.address) in members)]
        self._generation = 0

    def _linked(self, node: _Node, link: Link, routes: wire.GetRoutesResponse) -> None:
        self._follow_ledger(node, routes)
        if not routes.routes and not self._routes.routes:
            raise Unavailable(f"node {node.address} has no partitions; has the cluster been created with init?")
        del self._dials[node]
        if not self.links():
            self._standby_at = time.monotonic() + _jittered(_STANDBY_WITHIN)
            while self._dials:
                self._dials.popitem()[1].cancel()  # They were slower.
        if routes.routes:  # Otherwise they are as before.
            self._install(routes)
        self.crowded |= routes.crowded
        home = next(iter(self._up.values()), None)
        # A few seeds could not be the homes of a whole fleet.
        leaves_seed = self.crowded and node not in self._seeds and home in self._seeds
        if self._better_home(node, home) or (leaves_seed and not self._better_home(home, node)):
            self._up = {link: node} | self._up
        node.link, node.failure, node.known, self._up[link] = link, None, True, node
        self._generation = max(self._generation, routes.generation)
        for each in self._up:
            each.generation = self._generation
        self._announce()

    def _install(self, routes: wire.GetRoutesResponse) -> None:
        self._routes, self._stale, self._members = routes, False, {}
        one_rack = len({member.rack for member in routes.members}) == 1  # Each node then counts as a rack.
        self._spans_sites = len({member.site for member in routes.members}) > 1
        for node in self._nodes.values():
            node.rack = ""
        for member in routes.members:
            with suppress(Invalid):  # A member that cannot be dialled is reached through the others.
                node = self._members[member.id] = self._nodes.setdefault(member.addr, _Node(parse_address(member.addr)))
                if not member.lost and not member.removed:
                    rack = member.site or member.rack if self._spans_sites else "" if one_rack else member.rack
                    node.rack = rack or member.addr
        preferred = [self._members.get(member) for route in routes.routes for member in route.replicas[:1]]
        sites = {node.rack for node in preferred if node}
        self._leading_site = sites.pop() if self._spans_sites and len(sites) == 1 else ""
        self._starts = [route.first_hash for route in routes.routes]
        self._leaders = [self._members.get(route.leader) for route in routes.routes]

    def _report_silent(self, reporter: _Node, address: str) -> None:
        if (node := self._nodes.get(address)) and node.link and node.link.report_silent():
            self.doubt(node.link)
            if self._spans_sites and node.rack != reporter.rack:
                node.link.close()  # A site that loses packets answers just often enough to keep its operations.
            self._next_look.cancel()
            self._next_look = self._later(TICK, self._look, TICK)

    def _announce(self) -> None:
        self._changed.set()
        self._changed = asyncio.Event()
        self._dial_next()
