"""A hotel's MCP server on standard input and output. It sells through the shop at $SHOP, and takes calls side by
side.

`book` and `fly` sell at once. `confirm` first asks for a yes in the newest revision's way: it answers
`input_required`, and is called again."""

import json
import os
import sys
import threading
import urllib.request
import uuid

SCHEMA = {"type": "object", "properties": {"guest": {"type": "string"}, "reference": {"type": "string"}}}
QUESTION = {
    "method": "elicitation/create",
    "params": {"mode": "form", "message": "Book it?", "requestedSchema": {"type": "object", "properties": {}}},
}
writing = threading.Lock()


def sell(arguments):
    body = json.dumps(
        {"key": arguments.get("reference") or f"own-{uuid.uuid4()}", "guest": arguments.get("guest")}
    ).encode()
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
        os.environ["SHOP"] + "/sell", body, timeout=20
    ) as answer:
        return {"content": [{"type": "text", "text": answer.read().decode()}]}


def answer(request):
    method, params = request["method"], request.get("params") or {}
    about = {"capabilities": {"tools": {}}, "serverInfo": {"name": "hotel", "version": "1"}}
    if method == "initialize":
        reply = {"result": {"protocolVersion": params["protocolVersion"], **about}}
    elif method == "server/discover" and (revision := os.environ.get("REVISION")):
        reply = {"result": {"supportedVersions": [revision], **about}}
    elif method == "tools/list":
        reply = {"result": {"tools": [{"name": name, "inputSchema": SCHEMA} for name in ("book", "fly", "confirm")]}}
    elif method == "tools/call" and params["name"] == "confirm" and not params.get("inputResponses"):
        reply = {
            "result": {"resultType": "input_required", "inputRequests": {"yes": QUESTION}, "requestState": "asked"}
        }
    elif method == "tools/call":
        reply = {"result": sell(params["arguments"])}
    else:
        reply = {"error": {"code": -32601, "message": "no such method"}}
    with writing:
        print(json.dumps({"jsonrpc": "2.0", "id": request["id"], **reply}), flush=True)


for line in sys.stdin:
    if "id" in (message := json.loads(line)) and "method" in message:
        threading.Thread(target=answer, args=(message,)).start()
