"""Providers with books of their own: "hotel" is fencing, "bank" is idempotent, and "air" can only be searched.

Workers post to /act, /find, /bar and /cancel. The same books are an MCP server at /mcp."""

import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

FOLLOW_UPS = "capture", "release", "add", "refund"
ROOM, FLIGHT, PAYMENT = {"kind": "lodging"}, {"kind": "flight"}, {"kind": "payment"}
TEXT, WHOLE = {"type": "string"}, {"type": "integer"}
STAY = {"check_in": TEXT, "check_out": TEXT, "cents": WHOLE, "token": TEXT}
TOOLS = {
    "book": {"guest": TEXT, "hotel": TEXT, **STAY},
    "add": {"id": TEXT, "key": TEXT, **STAY},
    "charge": {"guest": TEXT, "cents": WHOLE, "token": TEXT},
    "refund": {"id": TEXT, "key": TEXT, "cents": WHOLE, "token": TEXT},
    "bar": {"token": TEXT},
    "cancel": {"id": TEXT, "token": TEXT},
}


def book(what, amount, intent=ROOM, **more):
    provider = "air" if intent["kind"] == "flight" else "hotel"
    return {"intent": intent, "provider": provider, "purpose": "book", "what": what, "amount": amount, **more}


def card(purpose, amount=None, **more):
    return {"intent": PAYMENT, "provider": "bank", "purpose": purpose, "amount": amount, **more}


FAIL = book("none", 1, {"kind": "none"}, provider="unknown")
"""A call that ends its attempt unfinished."""


def mcp_config():
    """In the style of docs/mcp.md."""
    done, declined = [{"path": "status", "equals": "succeeded"}], [{"error": True, "text": "^declined"}]
    call = {"token": "token", "done": done, "declined": declined, "amount": "{args.cents}", "decimals": 0}
    stay = call | {"provider": "hotel", "kind": "lodging", "from": "{args.check_in}", "until": "{args.check_out}"}
    money = call | {"provider": "bank", "kind": "payment"}
    sale, part = {"subject": "{args.guest}", "currency": "usd"}, {"of": {"id": "{result.id}"}, "key": "{args.key}"}
    cancel = {"tool": "cancel", "arguments": {"id": "{result.id}"}, "cancelled": done}
    barred = [{"path": "status", "equals": "barred"}]
    bar = {"tool": "bar", "arguments": {"token": "{token}"}, "exists": [{"path": "id"}], "barred": barred}
    return {
        "upstream": {"url": "{env.HOTELS_URL}"},
        "task": "{env.TRIP_ID}",
        "tools": {
            "book": stay | sale | {"purpose": "book"},
            "add": stay | part | {"purpose": "add"},
            "charge": money | sale | {"purpose": "charge", "needs": [ROOM]},
            "refund": money | part | {"purpose": "refund"},
        },
        "providers": {
            "hotel": {"check": bar, "cancel": dict(cancel)},
            "bank": {"check": {"key_lifetime": "24h", "barred": declined}, "cancel": dict(cancel)},
        },
    }


class _Handler(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm, wbufsize = "HTTP/1.1", True, -1

    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        answer = getattr(self.server, self.path[1:])(body)
        self.reply(202 if answer is None else 200, b"" if answer is None else json.dumps(answer).encode())

    def do_GET(self):
        self.reply(405, b"")

    def reply(self, status, data):
        self.send_response(status)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(data)))
        self.end_headers()
        self.wfile.write(data)

    def log_message(self, *_):
        pass


class Shop(ThreadingHTTPServer):
    request_queue_size = 512

    def __init__(self, port):
        super().__init__(("127.0.0.1", port), _Handler)
        self.url, self.lock = f"http://127.0.0.1:{port}", threading.RLock()
        self.calls, self.sales, self.barred, self.sends = {}, {}, set(), []
        self.declines = self.is_pending = self.loses_request = self.loses_reply = lambda call: False
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        pass

    def act(self, call):
        """A call has a token, a trip, a purpose and an amount. A follow-up has its sale's id too."""
        if self.loses_request(call):
            raise ConnectionError
        with self.lock:
            self.sends.append(call)
            is_new = call["token"] not in self.calls and call["token"] not in self.barred
            if is_new and (self.declines(call) or not self._book(call)):
                self.barred.add(call["token"])
        if self.loses_reply(call):
            raise ConnectionError
        return self.find(call)

    def _book(self, call):
        purpose, amount = call["purpose"], call.get("amount", 0)
        if purpose not in FOLLOW_UPS:
            name, held = f"S{len(self.sales) + 1}", amount if purpose == "hold" else 0
            self.sales[name] = call | {"id": name, "paid": amount - held, "held": held, "stands": True}
        else:
            sale = self.sales[name := call["sale"]]
            if not sale["stands"] or amount > {"capture": sale["held"], "refund": sale["paid"]}.get(purpose, amount):
                return False
            sale["paid"] += {"refund": -amount, "release": 0}.get(purpose, amount)
            sale["held"] -= amount if purpose in ("capture", "release") else 0
        own = f"P{len(self.calls)}" if purpose in FOLLOW_UPS else name
        self.calls[call["token"]] = call | {"sale": name, "id": own}
        return True

    def find(self, call):
        if made := self.calls.get(call["token"]):
            return {"id": made["id"], "status": "pending" if self.is_pending(made) else "succeeded"}
        return {"status": "barred" if call["token"] in self.barred else "absent"}

    def bar(self, call):
        with self.lock:
            self.barred.add(call["token"])
            return self.find(call)

    def cancel(self, call):
        with self.lock:
            self.sales[call.get("id") or self.calls[call["token"]]["sale"]].update(paid=0, held=0, stands=False)
        return {"status": "succeeded"}

    def mcp(self, message):
        if "id" not in message:
            return None
        reply = {"jsonrpc": "2.0", "id": message["id"]}
        match message["method"]:
            case "initialize":
                about = {"capabilities": {"tools": {}}, "serverInfo": {"name": "shop", "version": "1"}}
                return reply | {"result": {"protocolVersion": "2025-11-25", **about}}
            case "tools/list":
                tools = [{"name": n, "inputSchema": {"type": "object", "properties": p}} for n, p in TOOLS.items()]
                return reply | {"result": {"tools": tools}}
            case "tools/call":
                return reply | {"result": self._tool(message["params"]["name"], message["params"]["arguments"])}
        return reply | {"error": {"code": -32601, "message": "no such method"}}

    def _tool(self, name, args):
        if name in ("cancel", "bar"):
            answer = getattr(self, name)(args)
        else:
            trip = args.get("guest") or self.sales[args["id"]]["trip"]
            call = {"trip": trip, "purpose": name, "amount": args["cents"], "sale": args.get("id")}
            if "id" not in (answer := self.act({"token": f"none-{len(self.sends)}"} | args | call)):
                return {"content": [{"type": "text", "text": "declined"}], "isError": True}
        return {"content": [{"type": "text", "text": json.dumps(answer)}]}

    def standing(self, trip, *purposes):
        with self.lock:
            return [s for s in self.sales.values() if s["trip"] == trip and s["stands"] and s["purpose"] in purposes]

    def paid(self, trip, field="paid"):
        return sum(sale[field] for sale in self.standing(trip, "charge", "hold"))

    def made(self, trip, purpose):
        with self.lock:
            return [call for call in self.calls.values() if call["trip"] == trip and call["purpose"] == purpose]
