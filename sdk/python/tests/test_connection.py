import http.client
import http.server
import shutil
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import Hotel, dev_cluster, eventually, free_ports

from intentledger import Denied, Finding, Intent, Invalid, Ledger, Provider, Unavailable
from intentledger._core.http import Http
from intentledger._core.link import Link


@pytest.fixture(scope="module")
def secure(binary, tmp_path_factory):
    """A node that demands TLS and keys: its address, its CA, its first key, and another CA."""
    folder, address = tmp_path_factory.mktemp("secure"), f"127.0.0.1:{free_ports(2)}"
    for name in ("certs", "other"):
        subprocess.run([binary, "certs", "--dir", folder / name, "127.0.0.1"], check=True)
    ca, key = folder / "certs/ca.crt", (folder / "certs/first.key").read_text()
    node = [binary, "node", "--data", folder / "data", "--listen", address, "--certs", folder / "certs/nodes/127.0.0.1"]
    with subprocess.Popen(node) as process, pytest.MonkeyPatch.context() as env:
        try:
            env.setenv("INTENTLEDGER_CA", str(ca))
            env.setenv("INTENTLEDGER_KEY", key.strip())
            eventually(lambda: subprocess.run([binary, "init", "--addr", address, "--replicas", "1"]).returncode == 0)
            env.undo()
            yield address, ca, key, folder / "other/ca.crt"
        finally:
            process.terminate()


def test_credentials_as_a_windows_editor_saves_them(secure, tmp_path, monkeypatch):
    address, ca, key, _ = secure
    (tmp_path / "ca.crt").write_bytes(b"\xef\xbb\xbf" + ca.read_bytes().replace(b"\n", b"\r\n"))
    monkeypatch.setenv("INTENTLEDGER_CA", str(tmp_path / "ca.crt"))
    monkeypatch.setenv("INTENTLEDGER_KEY", f"\ufeff{key.strip()}\r\n")
    with Ledger(address) as ledger:
        assert ledger.run("trip", "step", lambda _: "done") == "done"


def test_a_client_connects_ahead_and_resumes_its_session_after_a_reset(secure, monkeypatch):
    address, ca, key, _ = secure
    dial, dialled = Http._dial, []

    async def noting(*args):
        connection = await dial(*args)
        resumed = connection.writer.get_extra_info("ssl_object").session_reused
        dialled.append((connection.writer.get_extra_info("socket"), resumed))
        return connection

    monkeypatch.setattr(Http, "_dial", noting)
    with Ledger(address, ca=ca, key=key, silence=24) as ledger:
        ledger.connect()
        dialled[0][0].shutdown(socket.SHUT_RDWR)
        ledger.get_task("trip")
    assert [resumed for _, resumed in dialled] == [False, True]
    with Ledger(address, ca=ca) as ledger, pytest.raises(Denied):
        ledger.connect()


def test_a_wrong_setting_is_named_and_not_waited_out(secure, cluster):
    address, ca, key, other_ca = secure
    for cause, to, options in [
        ("needs an API key", address, {"ca": ca}),
        ("key is unknown", address, {"ca": ca, "key": key.strip()[:-1]}),
        ("certificate", address, {"ca": other_ca, "key": key}),
        ("certificate", f"https://{address}", {"key": key}),
        ("speaks TLS", address, {"key": key}),
        ("does not speak TLS", cluster[0], {"ca": ca}),
    ]:
        with Ledger(to, **options) as ledger, pytest.raises(Denied, match=cause) as denial:
            ledger.get_task("trip")
        assert key.strip()[:-1] not in str(denial.value)


def test_bad_options_fail_before_any_connection(tmp_path):
    with pytest.raises(Denied, match="without TLS"):
        Ledger("ledger.invalid:7400", key="secret")
    (tmp_path / "empty").write_text("no certificate")
    for cause, addresses, options in [
        ("at least one", [], {}),
        ("not HOST:PORT", "localhost", {}),
        ("not HOST:PORT", "ftp://localhost:1", {}),
        ("not HOST:PORT", "localhost:70000", {}),
        ("asks for TLS", "http://localhost:1,https://localhost:2", {}),
        ("printable", None, {"key": "a\nb"}),
        ("no PEM", None, {"ca": tmp_path / "empty"}),
        ("reading the CA", None, {"ca": tmp_path / "absent"}),
        ("silence", None, {"silence": 0.05}),
    ]:
        with pytest.raises(Invalid, match=cause):
            Ledger(addresses, **options)


def test_a_cluster_that_never_answers_is_unavailable():
    with socket.create_server(("127.0.0.1", 0)) as mute:
        ledger = Ledger(f"127.0.0.1:{mute.getsockname()[1]}", timeout=0.5)
        with ledger, pytest.raises(Unavailable, match=r"within 0\.5 s"):
            ledger.get_task("trip")


def test_the_environments_proxy_is_not_used(cluster, monkeypatch):
    with socket.create_server(("127.0.0.1", 0)) as proxy:
        for name in ("HTTP_PROXY", "ALL_PROXY"):
            monkeypatch.setenv(name, f"http://127.0.0.1:{proxy.getsockname()[1]}")
        for name in ("NO_PROXY", "no_proxy"):
            monkeypatch.delenv(name, raising=False)
        for address in (cluster[0], cluster[0].replace("127.0.0.1", "localhost")):
            with Ledger(address) as ledger:
                assert ledger.effects("trip") == []


@pytest.mark.parametrize("status", [400, 502, 503, None], ids=lambda status: str(status or "hangs up"))
def test_a_proxy_that_fails_the_upgrade_still_carries_a_step(cluster, task, status):
    class Proxy(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            if self.headers["Upgrade"]:
                return status and self.send_error(status)
            node = http.client.HTTPConnection(cluster[0])
            node.request("POST", self.path, body, {"Content-Type": self.headers["Content-Type"]})
            answer = node.getresponse()
            self.send_response(answer.status)
            self.end_headers()
            self.wfile.write(answer.read())
            node.close()

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        with Ledger(f"127.0.0.1:{proxy.server_port}") as ledger:
            assert ledger.run(task, "step", lambda _: "done") == "done"
            ledger.set_provider(by_hand := Provider(task, check=lambda _: Finding("unknown")))
            ledger.serve(by_hand)
        proxy.shutdown()


def test_a_node_that_has_missed_a_recovery_runs_nothing(cluster, monkeypatch, task):
    call = Http.call

    async def as_after_a_recovery(http, *request):
        routes = await call(http, *request)
        if hasattr(routes, "generation"):
            routes.generation = 7
        return routes

    monkeypatch.setattr(Http, "call", as_after_a_recovery)
    with Ledger(cluster[0], timeout=1) as ledger, pytest.raises(Unavailable):
        ledger.begin(task, "step")
    monkeypatch.undo()
    with Ledger() as ledger:
        assert ledger.history(task) == []


def test_a_parked_request_is_sent_once_however_long_it_waits(task, monkeypatch):
    begins, exchange = [], Link.exchange

    def counted(link, request, *rest):
        begins.append(type(request).__name__ == "BeginRequest")
        return exchange(link, request, *rest)

    with Ledger(silence=1) as ledger:
        first = ledger.begin(task, "hotel")
        monkeypatch.setattr(Link, "exchange", counted)
        threading.Timer(3.5, first.release).start()
        assert ledger.begin(task, "hotel").epoch == 2
    assert sum(begins) == 1


def test_the_largest_payloads_share_a_connection(cluster, task, hotel):
    """Together they are several times the window for large operations."""

    def step(i):
        payload = chr(ord("a") + i) * ((1 << 20) - 2)
        options = {"provider": hotel.provider, "request": payload, "finish": True}
        result = ledger.run(f"{task}-{i}", "s", lambda a: a.perform(Intent("file"), lambda _: payload, **options))
        return result == payload == ledger.effects(f"{task}-{i}")[0].request

    with Ledger(cluster[0]) as ledger, ThreadPoolExecutor(12) as pool:
        assert all(pool.map(step, range(12)))


def test_addresses_of_two_clusters_are_refused(binary, cluster, tmp_path):
    def refused():
        try:
            ledger.get_task("trip")
        except Invalid as e:
            return "different clusters" in str(e)

    with dev_cluster(binary, tmp_path, 1) as other, Ledger([cluster[0], *other]) as ledger:
        eventually(refused)


def test_a_worker_that_starts_in_an_outage_serves_once_it_is_over(binary, tmp_path, task):
    base, hotel = free_ports(2), Hotel("hotel")
    with Ledger(f"127.0.0.1:{base}", timeout=0.3) as early:
        early.serve(hotel.provider)
        with dev_cluster(binary, tmp_path, 1, base) as addresses, Ledger(addresses) as ledger:
            ledger.set_provider(hotel.provider)
            with ledger.begin(task, "plan") as attempt:
                attempt.cancel(
                    attempt.perform(Intent("lodging"), hotel.book, provider=hotel.provider, request="a room").token
                )
    assert hotel.standing() == []


def test_a_name_whose_other_address_is_frozen_reaches_the_live_node(cluster, monkeypatch, task):
    port, resolve = int(cluster[0].rpartition(":")[2]), socket.getaddrinfo

    def resolver(host, *rest):
        hosts = ["127.0.0.2", "127.0.0.1"] if host == "localhost" else [host]
        return [found for one in hosts for found in resolve(one, *rest)]

    def read(_):
        with Ledger(f"localhost:{port}") as ledger:
            return ledger.effects(task)

    monkeypatch.setattr(socket, "getaddrinfo", resolver)
    with socket.create_server(("127.0.0.2", port)), ThreadPoolExecutor(12) as pool:  # It accepts, and says nothing.
        assert list(pool.map(read, range(12))) == [[]] * 12


def slow_lookups(monkeypatch, seconds):
    resolve = socket.getaddrinfo
    monkeypatch.setattr(socket, "getaddrinfo", lambda *name: time.sleep(seconds) or resolve(*name))


def test_a_name_whose_first_name_server_is_silent_still_connects(cluster, monkeypatch, task):
    slow_lookups(monkeypatch, 5)
    with Ledger(cluster[0].replace("127.0.0.1", "localhost")) as ledger:
        assert ledger.effects(task) == []


def test_a_slow_lookup_does_not_hide_that_a_node_speaks_tls(secure, monkeypatch, task):
    slow_lookups(monkeypatch, 2)
    with Ledger(secure[0], silence=1) as ledger, pytest.raises(Denied, match="speaks TLS"):
        ledger.effects(task)


def test_a_name_whose_other_address_drops_every_packet_reaches_the_live_node(cluster, monkeypatch, task):
    port, resolve = int(cluster[0].rpartition(":")[2]), socket.getaddrinfo

    def read(_):
        with Ledger(f"localhost:{port}") as ledger:
            return ledger.effects(task)

    # Once its backlog is full, a listener answers no further connection, like a dead machine.
    with socket.create_server(("127.0.0.2", port), backlog=0), socket.create_connection(("127.0.0.2", port)):
        found = [*resolve("127.0.0.2", port), *resolve("127.0.0.1", port)]
        monkeypatch.setattr(socket, "getaddrinfo", lambda *_: found)
        with ThreadPoolExecutor(12) as pool:
            assert list(pool.map(read, range(12))) == [[]] * 12


def test_greenlets_are_refused_before_any_step_begins(cluster, task):
    program = """
from gevent import monkey
monkey.patch_all()
import sys, intentledger
try:
    intentledger.Ledger(sys.argv[1]).run(sys.argv[2], "hotel", lambda _: print("it ran"))
except intentledger.Invalid as refusal:
    print(refusal)
"""
    assert "greenlets" in subprocess.check_output([sys.executable, "-c", program, cluster[0], task], text=True)
    with Ledger(cluster) as ledger:
        assert ledger.history(task) == []


def test_a_worker_thread_connects_by_name_after_the_main_thread_has_returned(cluster):
    program = """
import sys, threading, intentledger
def work():
    threading.main_thread().join()
    with intentledger.Ledger(sys.argv[1], timeout=10) as ledger:
        print(ledger.effects("trip"))
threading.Thread(target=work).start()
"""
    address = cluster[0].replace("127.0.0.1", "localhost")
    assert subprocess.check_output([sys.executable, "-c", program, address], text=True) == "[]\n"


def test_a_revoked_node_is_sent_nothing(binary, secure, tmp_path):
    address, ca, key, _ = secure
    certs = shutil.copytree(ca.parent, tmp_path / "certs")
    for words in (["old.invalid"], ["--revoke", "old.invalid"]):
        subprocess.run([binary, "certs", "--dir", certs, *words], check=True)
    with Ledger(address, ca=certs / "ca.crt", key=key) as ledger:
        ledger.connect()
    subprocess.run([binary, "certs", "--dir", certs, "--revoke", "127.0.0.1"], check=True)
    with Ledger(address, ca=certs / "ca.crt", key=key) as ledger, pytest.raises(Denied, match="revoked"):
        ledger.connect()
