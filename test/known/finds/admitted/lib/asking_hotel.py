"""A hotel's MCP server on standard input and output: python3 asking_hotel.py BOOKS. BOOKS gets a line for each room.

The hotel "Slow" is stuck until someone calls `search`. It then asks the user, and books on a yes."""

import json
import sys
from pathlib import Path

BOOKS = Path(sys.argv[1])
TEXT = {"type": "string"}
TOOLS = {"book": {"hotel": TEXT, "reference": TEXT}, "find": {"reference": TEXT}, "search": {}}


def say(**message: object) -> None:
    print(json.dumps({"jsonrpc": "2.0", **message}), flush=True)


def answer(call: dict, **value: object) -> None:
    say(id=call["id"], result={"content": [{"type": "text", "text": json.dumps(value)}]})


def book(call: dict) -> None:
    with BOOKS.open("a") as books:
        print(*call["params"]["arguments"].values(), file=books)
    answer(call, id="a room")


def serve() -> None:
    stuck = search = {}
    for message in map(json.loads, sys.stdin):
        method, params = message.get("method"), message.get("params") or {}
        if "id" not in message:
            continue
        if method == "initialize":
            server = {"capabilities": {"tools": {}}, "serverInfo": {"name": "hotel", "version": "1"}}
            say(id=message["id"], result={"protocolVersion": "2025-11-25", **server})
        elif method == "tools/list":
            tools = [{"name": name, "inputSchema": {"type": "object", "properties": p}} for name, p in TOOLS.items()]
            say(id=message["id"], result={"tools": tools})
        elif method is None:  # The user's answer.
            if message.get("result", {}).get("action") == "accept":
                book(stuck)
            answer(search, hotels=[])
        elif method != "tools/call":
            say(id=message["id"], error={"code": -32601, "message": "no such method"})
        elif params["name"] == "find":
            found = params["arguments"]["reference"] in BOOKS.read_text()
            answer(message, **({"id": "a room"} if found else {"status": "absent"}))
        elif params["name"] == "search":
            search = message
            question = {"message": "Book at Slow?", "requestedSchema": {"type": "object", "properties": {}}}
            say(id="question", method="elicitation/create", params=question)
        elif params["arguments"]["hotel"] == "Slow":
            stuck = message
        else:
            book(message)


serve()
