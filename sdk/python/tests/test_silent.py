"""Which nodes a client connects to and uses, with scripted ones."""

import select
import socket
import struct
import threading
import time
from contextlib import ExitStack, contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from conftest import eventually
from protobuf import Oneof

from intentledger import Ledger
from intentledger._core import link as linking
from intentledger._core import nodes as dialling
from intentledger._gen.intentledger.v1 import ledger_pb as pb
from intentledger._gen.intentledger.v1 import stream_pb as wire


class Connection(BaseHTTPRequestHandler):
    protocol_version, rbufsize = "HTTP/1.1", 0

    def log_message(self, *_):
        pass

    def do_POST(self):
        node = self.server
        self.rfile.read(int(self.headers["content-length"]))
        if self.path.endswith("/Exchange") and node.upgrades:
            self.send_response(101)
            self.end_headers()
            node.streams += 1
            with suppress(OSError, struct.error):
                self.stream(node)
            node.streams, self.close_connection = node.streams - 1, True
            return
        node.asked += self.path.endswith("/ListEffects")
        body = node.routes.to_binary() if self.path.endswith("/GetRoutes") else b""
        self.send_response(505 if self.path.endswith("/Exchange") else 200)
        self.send_header("content-length", len(body))
        self.end_headers()
        self.wfile.write(body)

    def stream(self, node):
        while True:
            ops = []
            if select.select([self.connection], [], [], 0.01)[0]:
                _, size = struct.unpack(">BI", self.rfile.read(5))
                ops = wire.ExchangeRequest.from_binary(self.rfile.read(size)).ops
            node.asked += len(ops)
            if not node.mute:
                answer = Oneof("list_effects", pb.ListEffectsResponse())
                results = [wire.Result(id=op.id, response=answer, served_by=node.routes.routes[0].leader) for op in ops]
                message = wire.ExchangeResponse(results=results, silent=node.reports).to_binary()
                self.wfile.write(struct.pack(">BI", 0, len(message)) + message)


@contextmanager
def scripted(*racks, leader=1):
    with ExitStack() as stack:
        nodes = [stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Connection)) for _ in racks]
        routes = wire.GetRoutesResponse(cluster="c", routes=[wire.Route(leader=leader)])
        for node, rack in zip(nodes, racks, strict=True):
            node.address, node.routes, node.upgrades = f"127.0.0.1:{node.server_port}", routes, True
            node.streams, node.asked, node.mute, node.reports = 0, 0, False, []
            routes.members.append(wire.Member(id=len(routes.members) + 1, addr=node.address, rack=rack))
            threading.Thread(target=node.serve_forever, args=[0.01], daemon=True).start()
            stack.callback(node.shutdown)
        yield nodes


@pytest.fixture
def standby_within(monkeypatch):
    return lambda seconds: monkeypatch.setattr(dialling, "_STANDBY_WITHIN", seconds)


def test_a_leader_is_dialled_only_once_that_pays(standby_within):
    standby_within(1e6)
    with scripted("a", "b", "c", leader=3) as (home, other, leader), Ledger(home.address, silence=24) as ledger:
        for _ in range(9):
            ledger.effects("trip")
        assert (home.asked, other.streams, leader.streams) == (9, 0, 0)
        eventually(lambda: ledger.effects("trip") == [] and leader.asked)
        assert other.streams == 0


def test_a_link_that_goes_unused_is_closed_but_not_the_standby(standby_within, monkeypatch):
    standby_within(0.1)
    monkeypatch.setattr(dialling, "_SWEEP_EVERY", 1)
    monkeypatch.setattr(dialling, "_DIAL_PAYS", 2)
    with scripted("a", "b", "a", leader=3) as (home, standby, leader), Ledger(home.address, silence=24) as ledger:
        eventually(lambda: ledger.effects("trip") == [] and leader.asked and standby.streams)
        eventually(lambda: not leader.streams)
        assert (home.streams, standby.streams) == (1, 1)


def test_the_standby_is_in_another_rack(standby_within):
    standby_within(0.1)
    with scripted("a", "a", "a", "b") as (home, *near, far), Ledger(home.address) as ledger:
        ledger.effects("trip")
        eventually(lambda: far.streams)
        assert [node.streams for node in near] == [0, 0]


def test_in_a_crowd_another_member_takes_the_place_of_a_seed_as_home(standby_within):
    standby_within(0.1)
    with scripted("a", "b", leader=9) as (seed, other), Ledger(seed.address, silence=24) as ledger:
        seed.routes.crowded = True
        eventually(lambda: ledger.effects("trip") == [] and other.asked)


def test_in_a_crowd_a_light_client_has_one_connection(standby_within):
    standby_within(0.01)
    with scripted("a", "b", "c") as nodes, Ledger([node.address for node in nodes], silence=24) as ledger:
        nodes[0].routes.crowded = True
        for _ in range(30):
            ledger.effects("trip")
            time.sleep(0.02)
        assert sum(node.streams for node in nodes) == 1
        eventually(lambda: ledger.effects("trip") == [] and sum(node.streams for node in nodes) > 1)


def test_in_a_large_crowded_cluster_a_busy_client_dials_a_leader_for_a_few_requests(standby_within):
    standby_within(0.01)
    with scripted(*"ab" * 9, "a") as (home, *_, last), Ledger(home.address, silence=24) as ledger:
        home.routes.crowded = True
        for _ in range(60):
            ledger.effects("trip")
        home.routes.routes[0].leader = 19
        for _ in range(12):
            ledger.effects("trip")
        eventually(lambda: last.streams)


def test_a_client_that_asks_enough_of_all_leaders_dials_each_at_once(standby_within):
    standby_within(0.01)
    with scripted(*"ab" * 9, "a") as (home, *_, last), Ledger(home.address, silence=24) as ledger:
        home.routes.crowded = True
        for _ in range(190):
            ledger.effects("trip")
        home.routes.routes[0].leader = 19
        ledger.effects("trip")
        eventually(lambda: last.streams)


def test_the_leading_site_is_dialled_at_once_and_dropped_on_the_word_of_another(standby_within):
    standby_within(1e6)
    with scripted("r", "r", leader=2) as (far, leading), Ledger(far.address, silence=1e4, timeout=20) as ledger:
        far.routes.members[0].site, far.routes.members[1].site, far.routes.routes[0].replicas = "far", "leading", [2]
        ledger.effects("trip")
        eventually(lambda: leading.streams)
        eventually(lambda: ledger.effects("trip") == [] and leading.asked)
        leading.mute, far.reports = True, [leading.address]
        assert ledger.effects("trip") == []


def test_a_silent_home_has_its_standby_dialled_at_once(standby_within):
    standby_within(1e6)
    with scripted("a", "b") as (home, other), Ledger(home.address, timeout=20) as ledger:
        home.mute = True
        assert ledger.effects("trip") == [] and other.asked


def test_a_node_that_another_reports_as_silent_is_left_before_the_limit(standby_within):
    standby_within(0.1)
    with scripted("a", "b") as (home, other), Ledger(home.address, silence=24, timeout=23) as ledger:
        ledger.effects("trip")
        eventually(lambda: other.streams)
        home.mute = True
        threading.Thread(
            target=lambda: (eventually(lambda: home.asked > 1), other.reports.append(home.address))
        ).start()
        assert ledger.effects("trip") == [] and other.asked


def test_a_proxy_that_passes_no_upgrade_gets_plain_calls():
    with scripted("a") as (proxy,), Ledger(proxy.address) as ledger:
        proxy.upgrades = False
        assert ledger.effects("trip") == [] and (proxy.asked, proxy.streams) == (1, 0)


@contextmanager
def accepting_nothing():
    """An address whose queue of connections is full, so that the kernel drops further ones."""
    with socket.create_server(("127.0.0.1", 0), backlog=0) as full, socket.create_connection(full.getsockname()):
        yield f"127.0.0.1:{full.getsockname()[1]}"


def test_a_seed_that_accepts_no_connection_does_not_get_a_whole_turn(monkeypatch):
    for name in "_DIAL_TURN", "_URGENT_DIAL_TURN":
        monkeypatch.setattr(dialling, name, 1e6)
    monkeypatch.setattr(linking, "_DIAL_TIMEOUT", 1e6)
    with scripted("a") as (node,), accepting_nothing() as silent:
        for _ in range(10):  # The first seed is drawn at random.
            with Ledger([silent, node.address], timeout=10) as ledger:
                assert ledger.effects("trip") == []
