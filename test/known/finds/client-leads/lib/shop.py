"""A shop's MCP server on standard input and output: python3 shop.py BOOKS. Each order that it takes is a line of
JSON there."""

import json
import os
import sys

TEXT = {"type": "string"}
ITEM = {"type": "object", "properties": {"sku": TEXT, "ref": TEXT}}
ITEMS = json.loads(os.environ.get("ITEMS_SCHEMA") or json.dumps({"type": "array", "items": ITEM}))
TOOLS = {
    "order": {"type": "object", "properties": {"items": ITEMS, "ref": TEXT}, "required": ["items"]},
    "find": {"type": "object", "properties": {"ref": TEXT}, "required": ["ref"]},
}


def call(name, args):
    if name == "find":
        return {"id": 1} if args["ref"] in open(sys.argv[1]).read() else {"status": "barred"}
    with open(sys.argv[1], "a") as books:
        print(json.dumps(args), file=books)
    return {"id": 1}


for line in sys.stdin:
    message = json.loads(line)
    method, params = message.get("method"), message.get("params") or {}
    if "id" not in message or method is None:
        continue
    if method == "initialize":
        answer = {
            "result": {
                "protocolVersion": "2025-11-25",
                "capabilities": {"tools": {}},
                "serverInfo": {"name": "shop", "version": "1"},
            }
        }
    elif method == "tools/list":
        answer = {"result": {"tools": [{"name": name, "inputSchema": schema} for name, schema in TOOLS.items()]}}
    elif method == "tools/call":
        answer = {
            "result": {"content": [{"type": "text", "text": json.dumps(call(params["name"], params["arguments"]))}]}
        }
    else:
        answer = {"error": {"code": -32601, "message": "no such method"}}
    print(json.dumps({"jsonrpc": "2.0", "id": message["id"], **answer}), flush=True)
