"""docs/security.md's table of roles, on JSON, gRPC and the upgraded stream; revocation of open streams and waits;
certificates that must be refused; and the web guards. It needs curl with HTTP/2."""

import collections

from rig import Cluster, Refused, json, main, shutil, socket, ssl, subprocess, threading, time, until

A = {"task": "t", "step": "s", "epoch": 1}
FINDING = {"task": "t", "token": "A" * 20, "outcome": "OUTCOME_BARRED"}
READER, AGENT, OPERATOR, STAR = range(4)
CALLS = [
    *[(READER, f"Ledger/{m}", {"task": "t"}) for m in ("GetTask", "ListEffects", "GetStanding")],
    *[(READER, f"Review/{m}", {"task": "t"}) for m in ("DescribeTask", "GetHistory")],
    *[(READER, m, {}) for m in ("Review/ListWaiting", "Review/ListProviders", "Stream/GetRoutes", "Admin/Status")],
    *[
        (AGENT, f"Ledger/{m}", {"attempt": A})
        for m in ("Decide", "Finish", "Release", "Claim", "Mark", "Commit", "Fail", "Resolve")
    ],
    *[(AGENT, f"Ledger/{m}", {}) for m in ("Begin", "Renew", "ClaimAll", "Report", "SetTask", "PollChores")],
    (AGENT, "Ledger/Settle", {"findings": [{**FINDING, "choreId": "x"}]}),
    (AGENT, "Review/CloseTask", {"task": "kept"}),
    (AGENT, "Review/CloseTask", {"task": "week", "retentionMs": 604_800_000}),
    (OPERATOR, "Review/CloseTask", {"task": "soon", "retentionMs": 604_799_999}),
    (OPERATOR, "Review/CloseTask", {"task": "gone", "cancel": True, "note": "n"}),
    (OPERATOR, "Ledger/Settle", {"findings": [{**FINDING, "choreId": "x"}, {**FINDING, "manual": True, "note": "n"}]}),
    (OPERATOR, "Ledger/SetProvider", {"name": "p"}),
    (OPERATOR, "Review/Import", {}),
    (OPERATOR, "Review/FenceAttempt", {"attempt": A, "note": "n"}),
    (OPERATOR, "Admin/ListKeys", {}),
    (OPERATOR, "Admin/RevokeKey", {"name": "nobody"}),
    (OPERATOR, "Admin/CreateKey", {"name": "!"}),
    (STAR, "Admin/CreateKey", {"name": "!", "namespace": "other"}),
    (STAR, "Admin/CreateKey", {"name": "!", "namespace": "*", "role": "ROLE_OPERATOR"}),
    *[(STAR, f"Admin/{m}", {}) for m in ("Init", "Drain", "Remove", "Vouch", "ReleaseHold")],
    *[(STAR, f"Backup/{m}", {}) for m in ("ReadCatalog", "ReadTasks", "ReadLog", "RestoreTasks", "RestoreCatalog")],
]


class Stream:
    def __init__(self, c, node, key):
        raw = socket.create_connection(("127.0.0.1", int(node.addr.split(":")[1])), 20)
        self.sock = ssl.create_default_context(cafile=c.ca).wrap_socket(raw, server_hostname="127.0.0.1")
        self.sock.sendall(
            f"POST /intentledger.v1.Stream/Exchange HTTP/1.1\r\nHost: {node.addr}\r\nConnection: "
            "Upgrade\r\nUpgrade: connect-stream\r\n"
            f"Content-Type: application/connect+json\r\nAuthorization: Bearer {key}\r\n\r\n".encode()
        )
        self.file = self.sock.makefile("rb")
        while self.file.readline().strip():
            pass

    def ask(self, ops):
        """The results in order, or the stream's last message."""
        body = json.dumps({"ops": [{"id": i + 1, **op} for i, op in enumerate(ops)]}).encode()
        self.sock.sendall(b"\0" + len(body).to_bytes(4, "big") + body)
        results = {}
        while len(results) < len(ops):
            head = self.file.read(5)
            message = json.loads(self.file.read(int.from_bytes(head[1:], "big")))
            if head[0] & 2:
                return message
            results |= {int(r["id"]): r for r in message.get("results", [])}
        return [results[i + 1] for i in range(len(ops))]


def verdicts(c, key, method, body):
    words = {7: "permission_denied", 16: "unauthenticated"}
    try:
        c.call(method, key=key, **body)
        yield "json", "ok"
    except Refused as refusal:
        yield "json", refusal.code
    data = json.dumps(body).encode()
    head = subprocess.run(
        [
            "curl",
            "-sS",
            "--http2",
            "--cacert",
            c.ca,
            "-D-",
            "-o",
            "/dev/null",
            "-H",
            "Content-Type: application/grpc+json",
            "-H",
            "TE: trailers",
            "-H",
            f"Authorization: Bearer {key}",
            "--data-binary",
            "@-",
            f"https://{c.nodes[1].addr}/intentledger.v1.{method}",
        ],
        input=b"\0" + len(data).to_bytes(4, "big") + data,
        capture_output=True,
    ).stdout.decode()
    yield "grpc", words.get(int(head.split("grpc-status: ")[1].split()[0]), "other")
    if method.startswith("Ledger/"):
        answer = Stream(c, c.nodes[2], key).ask([{method[7].lower() + method[8:]: body}])
        yield (
            "stream",
            answer["error"]["code"]
            if isinstance(answer, dict)
            else words.get(answer[0].get("error", {}).get("code"), "other"),
        )


def scenario(binary):
    wrong, counts = [], collections.Counter()
    with Cluster(binary) as c:
        c.found()
        keys = [c.new_key(role, role, "travel") for role in ("reader", "agent", "operator")] + [c.key]
        revoked = c.new_key("revoked", "operator", "*")
        c.must("key", "revoke", "revoked")
        time.sleep(0.5)
        for least, method, body in CALLS:
            for rank, key in [*enumerate(keys), (None, revoked), (None, "ilk_" + "0" * 64)]:
                expected = "unauthenticated" if rank is None else "permission_denied" if rank < least else None
                for transport, got in verdicts(c, key, method, body):
                    counts["role checks"] += 1
                    if (got if got in ("unauthenticated", "permission_denied") else None) != expected:
                        wrong.append((transport, method, body, rank, got))

        c.must("provider", "set", "hotels", key=keys[2])
        for turn in range(6):
            key, ends = c.new_key(f"w{turn}", "agent", "travel"), []

            def wait(node, streamed):
                try:
                    poll = {"provider": "hotels", "waitMs": 8000}
                    answer = (
                        Stream(c, node, key).ask([{"pollChores": poll}])
                        if streamed
                        else c.call("PollChores", at=node, key=key, **poll)
                    )
                except Refused as refusal:
                    answer = refusal.code
                ends.append((time.monotonic(), answer))

            waits = [threading.Thread(target=wait, args=(n, streamed)) for n in c.nodes for streamed in (0, 1)]
            for one in waits:
                one.start()
            time.sleep(0.7)
            c.must("key", "revoke", f"w{turn}", at=c.nodes[turn % 3])
            done = time.monotonic()
            for one in waits:
                one.join()
            counts["waits ended"] += len(ends)
            counts["latest end, ms"] = max(counts["latest end, ms"], *(int(1000 * (at - done)) for at, _ in ends))
            wrong += [answer for at, answer in ends if "unauthenticated" not in str(answer) or at - done > 1.5]

        for headers in (
            {"Origin": "https://other.example"},
            {"Origin": "null"},
            {"Sec-Fetch-Site": "cross-site"},
            {"Sec-Fetch-Site": "same-site"},
        ):
            counts["origins"] += 1
            if c.http("POST", "/intentledger.v1.Admin/Status", "{}", headers=headers)[0] != 403:
                wrong.append(headers)

        n, other = c.nodes[0], c.folder / "other"
        c.run("certs", "--dir", other, "127.0.0.1")
        foreign, good = other / "nodes" / "127.0.0.1", c.certs / "nodes" / "127.0.0.1"

        def read(folder, name):
            return (folder / name).read_text()

        for change in (
            {"node.crt": read(good, "node.crt")[:300]},
            {"node.key": read(foreign, "node.key")},
            {"ca.crt": ""},
            {"ca.crt": read(foreign, "ca.crt")},
            {"ca.crt": read(good, "ca.crt") + read(foreign, "ca.crt")[:200]},
            {name: read(foreign, name) for name in ("ca.crt", "node.crt", "node.key")},
        ):
            for name, text in change.items():
                (n.certs / name).write_text(text)
            until(lambda: c.metrics(n)["certificates_refused"] == 1, "a refusal", 6)
            c.must("status")
            shutil.copytree(good, n.certs, dirs_exist_ok=True)
            until(lambda: c.metrics(n)["certificates_refused"] == 0, "its end", 6)
            counts["bad certificates"] += 1
        for target, version, certificate in (
            (n.peer, "-tls1_2", good),
            (n.peer, "-tls1_3", foreign),
            (n.peer, "-tls1_3", None),
            (n.addr, "-tls1_1", None),
        ):
            shown = ["-cert", certificate / "node.crt", "-key", certificate / "node.key"] if certificate else []
            said = subprocess.run(
                ["openssl", "s_client", "-connect", target, version, "-cipher", "ALL:@SECLEVEL=0", "-ign_eof", *shown],
                input="",
                capture_output=True,
                text=True,
                timeout=20,
            )
            counts["handshakes"] += 1
            if "alert" not in said.stderr:
                wrong.append((target, version, said.stderr[-200:]))
        wrong += [f"{node.name} logged a key" for node in c.nodes if "ilk_" in node.log.read_text()]
    print(dict(counts), *wrong, sep="\n")
    return wrong and f"{len(wrong)} guards failed"


if __name__ == "__main__":
    main(scenario)
