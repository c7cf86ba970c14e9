"""A receiver of webhooks that checks their signatures, and keeps books by the table in docs/feed.md."""

import base64
import hashlib
import hmac
import http.server
import json
import os
import subprocess
import threading


class Books:
    def __init__(self):
        self.entries, self.claims, self.stale, self.rewound, self.erased, self.marks = {}, {}, set(), {}, set(), []

    def take(self, event):
        kind = event["kind"].removeprefix("FEED_KIND_")
        if kind == "CLAIM":
            if "paid" in event or "held" in event:
                name = (event["task"], event["id"], event.get("at_ms") or event["atMs"])
                self.entries[name] = int(event.get("paid", 0))
                self.stale.discard(name)
            claim = (event["task"], event["token"])
            if int(event["id"]) >= int(self.claims.get(claim, event)["id"]):
                self.claims[claim] = event
        elif kind == "ERASED":
            self.erased.add(event["task"])
            self.stale = {name for name in self.stale if name[0] != event["task"]}
        elif kind == "REPLAYING":
            self.stale = set(self.entries)
            self.marks.append(event["reason"].removeprefix("REPLAY_REASON_"))
        else:
            self.rewound |= {name: self.entries.pop(name) for name in self.stale}
            self.stale = set()
            self.marks.append(kind)

    def paid(self):
        return sum(list(self.entries.values()))


class Receiver:
    """With drops_repeats it answers a known webhook-id with 200, and does nothing more."""

    def __init__(self, cluster, drops_repeats=False, before_answer=lambda: None):
        self.cluster, self.books, self.ids, self.dropped, self.unsigned = cluster, Books(), set(), 0, 0
        secret, receiver = os.urandom(32), self
        (cluster.folder / "hook.secret").write_bytes(base64.b64encode(secret) + b"\n")

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                body, name = self.rfile.read(int(self.headers["Content-Length"])), self.headers["webhook-id"]
                signed = f"{name}.{self.headers['webhook-timestamp']}.".encode() + body
                if (
                    self.headers["webhook-signature"]
                    != "v1," + base64.b64encode(hmac.digest(secret, signed, hashlib.sha256)).decode()
                ):
                    receiver.unsigned += 1
                elif drops_repeats and name in receiver.ids:
                    receiver.dropped += 1
                else:
                    receiver.ids.add(name)
                    for event in json.loads(body)["events"]:
                        receiver.books.take(event)
                before_answer()
                self.send_response(200)
                self.end_headers()

            def log_message(self, *_):
                pass

        self.port = cluster.base + 19
        threading.Thread(
            target=http.server.HTTPServer(("127.0.0.1", self.port), Handler).serve_forever, daemon=True
        ).start()

    def watch(self, key, stderr=subprocess.DEVNULL):
        folder = self.cluster.folder
        return self.cluster.background(
            "watch",
            "--cursor-file",
            folder / "hook.cursor",
            "--webhook",
            f"http://127.0.0.1:{self.port}/ledger",
            "--secret-file",
            folder / "hook.secret",
            key=key,
            stderr=stderr,
        )
