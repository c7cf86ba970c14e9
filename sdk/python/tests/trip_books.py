"""The providers of one trip, with books of their own that know nothing of the ledger.

The airline can only be searched, the hotels can bar a token, and the bank replays its answer under a key.
"""

import json
import threading
import time
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

LAST_WORD_AFTER = 0.1


class Books:
    def __init__(self):
        self.entries, self.barred, self.webhooks = {}, set(), []
        self.had_room = self.was_roomless = self.sent_twice = False
        self._lock = threading.Lock()

    def serve(self, op, arguments):
        with self._lock:
            self._decide_pending()
            answer = getattr(self, op)(**arguments)
            self.was_roomless |= self.had_room and not self.standing("lodging")
            self.had_room |= bool(self.standing("lodging"))
            return answer

    def _decide_pending(self):
        for token, entry in self.entries.items():
            if entry["state"] == "pending" and time.monotonic() > entry["at"] + LAST_WORD_AFTER:
                entry["state"] = "stands" if entry["late"] == "confirmed" else "ended"
                self.webhooks.append({"token": token, "outcome": entry["late"], "name": entry["name"]})

    def call(self, token, kind, name, cents, changes=None, late=None):
        """An amendment names the entry that it `changes`, and adds `cents` to it."""
        if token in self.barred:
            return {"state": "barred"}
        if token in self.entries:
            self.sent_twice |= kind != "payment"
        else:
            entry = {"kind": kind, "name": name, "cents": cents, "changes": changes, "late": late}
            self.entries[token] = entry | {"state": "pending" if late else "stands", "at": time.monotonic()}
        return self.entries[token]

    def find(self, token, bar):
        if bar and token not in self.entries:
            self.barred.add(token)
        return self.entries.get(token)

    def cancel(self, tokens):
        if any("non-refundable" in self.entries[token]["name"] for token in tokens):
            return "kept"
        for token in tokens:
            self.entries[token]["state"] = "cancelled"
        return "cancelled"

    def undelivered(self):
        """A webhook is delivered again until it is acknowledged."""
        return {"webhooks": self.webhooks, "pending": any(e["state"] == "pending" for e in self.entries.values())}

    def acknowledge(self, token):
        self.webhooks = [webhook for webhook in self.webhooks if webhook["token"] != token]

    def standing(self, kind):
        """The names of the bookings or charges in force."""
        return sorted(e["name"] for e in self._in_force(kind) if not e["changes"])

    def total(self, kind):
        return sum(e["cents"] for e in self._in_force(kind))

    def _in_force(self, kind):
        return [e for e in list(self.entries.values()) if e["kind"] == kind and e["state"] == "stands"]


@contextmanager
def served(books):
    """Gives the port, on loopback."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            if body := self.rfile.read(int(self.headers["Content-Length"])):  # Its sender may have been killed.
                answer = json.dumps(books.serve(self.path[1:], json.loads(body))).encode()
                with suppress(ConnectionError):
                    self.send_response(200)
                    self.end_headers()
                    self.wfile.write(answer)

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        try:
            yield server.server_port
        finally:
            server.shutdown()
