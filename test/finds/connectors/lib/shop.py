"""A hotel and a bank with books of their own. They honour tokens as keys, and can bar one.

SDK workers post to /act, /find, /bar and /cancel. The same books are an MCP server at /mcp, where a trip goes by its guest."""

import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

FOLLOW_UPS = ("capture", "release", "add", "refund")
TEXT, WHOLE = {"type": "string"}, {"type": "integer"}
TOOLS = {
    "harbour_book": {
        "guest": TEXT,
        "hotel": TEXT,
        "check_in": TEXT,
        "check_out": TEXT,
        "cents": WHOLE,
        "reference": TEXT,
    },
    "harbour_find": {"reference": TEXT},
    "harbour_cancel": {"id": TEXT},
    "authorize": {"guest": TEXT, "cents": WHOLE, "idempotency_key": TEXT},
    "charge": {"guest": TEXT, "cents": WHOLE, "idempotency_key": TEXT},
    "capture": {"id": TEXT, "cents": WHOLE, "idempotency_key": TEXT},
    "release": {"id": TEXT, "idempotency_key": TEXT},
    "refund": {"id": TEXT, "return_id": TEXT, "cents": WHOLE, "idempotency_key": TEXT},
    "reverse": {"id": TEXT},
}


def mcp_config():
    """The configuration of docs/mcp.md, with a charge and a release in the same style."""
    succeeded = [{"path": "status", "equals": "succeeded"}]
    bank = {
        "provider": "bank",
        "kind": "payment",
        "token": "idempotency_key",
        "done": succeeded,
        "declined": [{"error": True, "text": "^declined"}],
    }
    cents, of = {"amount": "{args.cents}", "decimals": 0}, {"of": {"id": "{result.id}"}}
    sale = (
        bank
        | cents
        | {"subject": "{args.guest}", "currency": "eur", "needs": [{"kind": "lodging", "subject": "{args.guest}"}]}
    )
    return {
        "upstream": {"url": "{env.HOTELS_URL}"},
        "task": "trip-{env.TRIP_ID}",
        "tools": {
            "harbour_book": bank
            | cents
            | {
                "provider": "harbour",
                "kind": "lodging",
                "subject": "{args.guest}",
                "from": "{args.check_in}",
                "until": "{args.check_out}",
                "token": "reference",
                "purpose": "book",
                "currency": "eur",
            },
            "authorize": sale | {"purpose": "hold"},
            "charge": sale | {"purpose": "charge"},
            "capture": bank | cents | of | {"purpose": "capture", "releases_rest": True},
            "release": bank | of | {"purpose": "release"},
            "refund": bank | cents | of | {"purpose": "refund", "key": "{args.return_id}"},
        },
        "providers": {
            "harbour": {
                "check": {
                    "tool": "harbour_find",
                    "arguments": {"reference": "{token}"},
                    "exists": [{"path": "id"}],
                    "barred": [{"path": "status", "equals": "barred"}],
                },
                "cancel": {"tool": "harbour_cancel", "arguments": {"id": "{result.id}"}, "cancelled": succeeded},
            },
            "bank": {
                "check": {"key_lifetime": "24h", "barred": [{"error": True, "text": "^declined"}]},
                "cancel": {"tool": "reverse", "arguments": {"id": "{result.id}"}, "cancelled": succeeded},
            },
        },
    }


class Shop:
    def __init__(self, port):
        self.calls, self.sales, self.barred, self.lock = {}, {}, set(), threading.RLock()
        self.declines = lambda call: False
        self.before = self.after = lambda call: None  # Either may wait, or raise to drop the connection.
        shop = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm, wbufsize = "HTTP/1.1", True, -1

            def do_POST(self):
                body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                answer = getattr(shop, self.path[1:])(body)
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

        class Server(ThreadingHTTPServer):
            request_queue_size = 512

            def handle_error(self, *_):
                pass

        self.url = f"http://127.0.0.1:{port}"
        threading.Thread(target=Server(("127.0.0.1", port), Handler).serve_forever, daemon=True).start()

    def act(self, call):
        """A call has a token, a trip, a purpose and an amount. A follow-up has its sale's id too."""
        self.before(call)
        with self.lock:
            token = call["token"]
            is_new = token not in self.calls and token not in self.barred
            if is_new and (self.declines(call) or not self._book(call)):
                self.barred.add(token)
        self.after(call)
        return self.find(call)

    def _book(self, call):
        purpose, amount = call["purpose"], call.get("amount", 0)
        if purpose not in FOLLOW_UPS:
            name = f"S{len(self.sales) + 1}"
            held = amount if purpose == "hold" else 0
            self.sales[name] = {
                "id": name,
                "trip": call["trip"],
                "purpose": purpose,
                "what": call.get("what"),
                "paid": amount - held,
                "held": held,
                "stands": True,
            }
        else:
            sale = self.sales[name := call["sale"]]
            if not sale["stands"] or amount > {"capture": sale["held"], "refund": sale["paid"]}.get(purpose, amount):
                return False
            sale["paid"] += {"refund": -amount, "release": 0}.get(purpose, amount)
            if purpose in ("capture", "release"):  # Like Stripe, it gives up what a capture leaves.
                sale["held"], sale["stands"] = 0, purpose == "capture" or sale["paid"] > 0
        self.calls[call["token"]] = call | {"sale": name}
        return True

    def find(self, call):
        made = self.calls.get(call["token"])
        return (
            {"id": made["sale"], "status": "succeeded"}
            if made
            else {"status": "barred" if call["token"] in self.barred else "absent"}
        )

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
        method, params, reply = message["method"], message.get("params", {}), {"jsonrpc": "2.0", "id": message["id"]}
        if method == "initialize":
            return reply | {
                "result": {
                    "protocolVersion": "2025-11-25",
                    "capabilities": {"tools": {}},
                    "serverInfo": {"name": "shop", "version": "1"},
                }
            }
        if method == "tools/list":
            return reply | {
                "result": {
                    "tools": [
                        {"name": name, "inputSchema": {"type": "object", "properties": fields}}
                        for name, fields in TOOLS.items()
                    ]
                }
            }
        if method != "tools/call":
            return reply | {"error": {"code": -32601, "message": "no such method"}}
        name, args = params["name"], params["arguments"]
        token = args.get("reference") or args.get("idempotency_key")
        if name in ("harbour_cancel", "reverse"):
            answer = self.cancel(args)
        elif name == "harbour_find":
            answer = self.bar({"token": token})
        else:
            purpose = {"harbour_book": "book", "authorize": "hold"}.get(name, name)
            trip = args.get("guest") or self.sales[args["id"]]["trip"]
            answer = self.act(
                {
                    "token": token,
                    "trip": trip,
                    "purpose": purpose,
                    "amount": args.get("cents", 0),
                    "sale": args.get("id"),
                    "key": args.get("return_id"),
                    "what": args.get("hotel"),
                }
            )
            if "id" not in answer:
                return reply | {"result": {"content": [{"type": "text", "text": "declined"}], "isError": True}}
        return reply | {"result": {"content": [{"type": "text", "text": json.dumps(answer)}]}}

    def standing(self, trip, *purposes):
        with self.lock:
            return [
                dict(sale)
                for sale in self.sales.values()
                if sale["trip"] == trip and sale["stands"] and sale["purpose"] in purposes
            ]

    def paid(self, trip):
        return sum(sale["paid"] for sale in self.standing(trip, "charge", "hold"))

    def made(self, trip, purpose):
        with self.lock:
            return [call for call in self.calls.values() if call["trip"] == trip and call["purpose"] == purpose]
