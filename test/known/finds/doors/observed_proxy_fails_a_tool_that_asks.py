"""Observe-only MCP proxy: a tool that asks its user a question can never be called.

The host and the server speak MCP's newest revision. The tool answers `input_required`, and the host sends the call
again with the answer. The file does not mention that tool. The proxy turns the question into an error.

Right: the proxy sends every call as the agent wrote it, so the room is booked. `--control` has no proxy."""

import os

from lib.mcp_host import SERVER, Host, proxy
from lib.rig import CONTROL, main

REVISION = "2026-07-28"
META = {
    f"io.modelcontextprotocol/{k}": v
    for k, v in {
        "protocolVersion": REVISION,
        "clientInfo": {"name": "host", "version": "1"},
        "clientCapabilities": {"elicitation": {"form": {}}},
    }.items()
}
CONFIG = {"task": "trip-1", "tools": {"book": {"provider": "hotel", "kind": "lodging"}}, "providers": {"hotel": {}}}


def scenario(rig):
    rig.cluster()
    books = rig.shop()
    os.environ["REVISION"] = REVISION
    host = Host(rig, SERVER if CONTROL else proxy(rig, CONFIG, "--observe-only"))
    print(host.ask("server/discover", {"_meta": META}))
    call = {"name": "confirm", "arguments": {"guest": "Ada"}, "_meta": META}
    (answer,) = host.ask("tools/call", call)
    if (result := answer.get("result", {})).get("resultType") == "input_required":
        (answer,) = host.ask(
            "tools/call",
            call
            | {"inputResponses": {"yes": {"action": "accept", "content": {}}}, "requestState": result["requestState"]},
        )
    print(answer)
    return None if books.sold() else f"nothing was booked, and the agent got {answer.get('error') or answer['result']}"


main(scenario)
