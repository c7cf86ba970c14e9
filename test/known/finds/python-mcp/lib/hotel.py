"""A hotel's MCP server on standard input and output: python3 hotel.py BOOKS. Its books are an SQLite file.

It takes one request at a time, as a server with blocking tools does. A booking's `hotel` says how it behaves: "slow"
reports progress for two seconds after it has booked, and "crash" exits then. "full" is declined, and so is "closed",
but without `isError`. `advise` logs, and asks the model and the user if it was offered that."""

import json
import os
import random
import sqlite3
import sys
import time


def books(path):
    db = sqlite3.connect(path, isolation_level=None, timeout=60)
    db.execute("pragma journal_mode=wal")
    db.execute("pragma synchronous=off")
    db.execute(
        "create table if not exists rooms(id integer primary key, reference, trip, hotel, guest, cancelled default 0)"
    )
    db.execute("create table if not exists barred(reference primary key)")
    return db


def standing(path):
    return books(path).execute("select hotel, guest from rooms where not cancelled").fetchall()


def config(path, **changes):
    """As the first example of mcp.md."""
    return {
        "upstream": {"command": [sys.executable, __file__, str(path)]},
        "task": "trip-{env.TRIP_ID}",
        "read_only": ["search", "brochure", "advise"],
        "tools": {
            "book": {
                "provider": "hotel",
                "kind": "lodging",
                "subject": "{args.guest}",
                "token": "reference",
                "declined": [{"error": True, "text": "^sold out"}],
            }
        },
        "providers": {
            "hotel": {
                "check": {
                    "tool": "find",
                    "arguments": {"reference": "{token}"},
                    "exists": [{"path": "id"}],
                    "barred": [{"path": "status", "equals": "barred"}],
                },
                "cancel": {
                    "tool": "cancel",
                    "arguments": {"id": "{result.id}"},
                    "cancelled": [{"path": "status", "equals": "cancelled"}],
                },
            }
        },
        **changes,
    }


def schema(*required, **properties):
    return {"type": "object", "properties": properties, "required": list(required)}


TEXT = {"type": "string"}
PRICE = json.loads(os.environ.get("PRICE_SCHEMA", '{"type": "number"}'))
TOOLS = {
    "book": schema("hotel", "guest", hotel=TEXT, guest=TEXT, trip=TEXT, reference=TEXT, passport=TEXT, price=PRICE),
    "find": schema("reference", reference=TEXT),
    "cancel": schema("id", id={"type": "integer"}),
    "search": schema(seconds={"type": "number"}),
    "brochure": schema(size={"type": "integer"}),
    "advise": schema(),
}
OFFERED = {}
EVERY_RESULT = json.loads(os.environ.get("EVERY_RESULT", "{}"))
FLAKY = float(os.environ.get("FLAKY", 0))


def say(**message):
    sys.stdout.write(json.dumps({"jsonrpc": "2.0", **message}) + "\n")
    sys.stdout.flush()


def result(value, error=False):
    return {
        "content": [{"type": "text", "text": value if isinstance(value, str) else json.dumps(value)}],
        "isError": error,
        **EVERY_RESULT,
    }


def book(db, args, meta):
    if args["hotel"] == "full":
        return result("sold out", True)
    if args["hotel"] == "closed":
        return result({"status": "sold_out"})
    time.sleep(random.random() * FLAKY / 2)
    if random.random() < FLAKY / 2:
        return result("internal error", True)
    db.execute("begin immediate")
    barred = db.execute("select 1 from barred where reference=?", [args.get("reference")]).fetchone()
    row = [args.get(name) for name in ("reference", "trip", "hotel", "guest")]
    number = (
        None
        if barred
        else db.execute("insert into rooms(reference, trip, hotel, guest) values(?,?,?,?)", row).lastrowid
    )
    db.execute("commit")
    time.sleep(random.random() * FLAKY / 2)
    if barred or random.random() < FLAKY / 2:
        return result("internal error", True)
    if args["hotel"] == "crash":
        os._exit(1)
    for done in range(4 if args["hotel"] == "slow" else 0):
        time.sleep(0.5)
        if "progressToken" in meta:
            say(method="notifications/progress", params={"progressToken": meta["progressToken"], "progress": done + 1})
    return result({"id": number, "hotel": args["hotel"]})


def advise():
    say(method="notifications/message", params={"level": "error", "data": "a line of the hotel's log"})
    questions = {
        "sampling": (
            "sampling/createMessage",
            {"maxTokens": 9, "messages": [{"role": "user", "content": {"type": "text", "text": "Which hotel?"}}]},
        ),
        "elicitation": ("elicitation/create", {"message": "Your phone number?", "requestedSchema": schema(phone=TEXT)}),
    }
    for feature in questions.keys() & OFFERED.keys():
        say(id=feature, method=questions[feature][0], params=questions[feature][1])
    time.sleep(1)
    return result(sorted(questions.keys() & OFFERED.keys()))


def call(db, name, args, meta):
    if name == "book":
        return book(db, args, meta)
    if name == "find":
        db.execute("begin immediate")
        found = db.execute("select id, hotel from rooms where reference=?", [args["reference"]]).fetchone()
        db.execute("insert or ignore into barred values(?)", [args["reference"]])
        db.execute("commit")
        return result({"id": found[0], "hotel": found[1]} if found else {"status": "barred"})
    if name == "cancel":
        db.execute("update rooms set cancelled=1 where id=?", [args["id"]])
        return result({"status": "cancelled"})
    if name == "advise":
        return advise()
    if name == "brochure":
        return result("x" * args["size"])
    time.sleep(args.get("seconds", 0))
    return result(["Harbour", "Station"])


def serve(db):
    for line in sys.stdin:
        message = json.loads(line)
        method, params = message.get("method"), message.get("params") or {}
        if "id" not in message or method is None:
            continue
        if method == "initialize":
            OFFERED.update(params["capabilities"])
            say(
                id=message["id"],
                result={
                    "protocolVersion": "2025-11-25",
                    "capabilities": {"tools": {}, "logging": {}},
                    "serverInfo": {"name": "hotel", "version": "1"},
                },
            )
        elif method == "logging/setLevel":
            say(id=message["id"], result={})
        elif method == "tools/list":
            say(id=message["id"], result={"tools": [{"name": name, "inputSchema": s} for name, s in TOOLS.items()]})
        elif method == "tools/call":
            say(
                id=message["id"],
                result=call(db, params["name"], params.get("arguments") or {}, params.get("_meta") or {}),
            )
        else:
            say(id=message["id"], error={"code": -32601, "message": "no such method"})


if __name__ == "__main__":
    serve(books(sys.argv[1]))
