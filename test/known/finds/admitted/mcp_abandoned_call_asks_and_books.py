"""MCP proxy with `pass`: a booking that the proxy gave up on asks the user during another call, and a yes books it.

The booking times out, its check finds nothing, and the agent books another hotel. The stuck booking then asks while
the agent searches.

Right: the question is not passed on, and one room stands. Wrong: two do. --control: the file has no `pass`."""

import itertools
import json
import subprocess
import sys
from pathlib import Path

from lib.rig import CONTROL, Lab, check, eventually, main

CHECK = {
    "tool": "find",
    "arguments": {"reference": "{token}"},
    "exists": [{"path": "id"}],
    "absent": [{"path": "status", "equals": "absent"}],
}
CONFIG = {
    "task": "trip",
    "timeout": "3s",
    "read_only": ["search"],
    "tools": {"book": {"provider": "hotel", "kind": "lodging", "token": "reference"}},
    "providers": {"hotel": {"check": CHECK, "late_call_bound": "1s"}},
    **({} if CONTROL else {"pass": ["elicitation"]}),
}


def scenario(binary):
    with Lab(binary) as cluster:
        cluster.found(partitions=1).set_provider(name="hotel", late_call_bound_ms=1000)
        books, config, ids = cluster.folder / "books", cluster.folder / "mcp.json", itertools.count()
        books.touch()
        hotel = [sys.executable, str(Path(__file__).parent / "lib/asking_hotel.py"), str(books)]
        config.write_text(json.dumps({"upstream": {"command": hotel}, **CONFIG}))
        argv = [binary, "mcp", "--config", config, "--addr", cluster.addrs[0]]
        proxy = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        cluster.children.append(proxy)

        def say(**message):
            print(json.dumps({"jsonrpc": "2.0", **message}), file=proxy.stdin, flush=True)

        def ask(method, **params):
            """The user says yes to every question."""
            say(id=next(ids), method=method, params=params)
            for message in map(json.loads, proxy.stdout):
                if "method" not in message:
                    print(message)
                    return message
                if message["method"] == "elicitation/create":
                    say(id=message["id"], result={"action": "accept", "content": {}})
            check(False, "the proxy has ended")

        def books_harbour():
            ask("tools/call", name="book", arguments={"hotel": "Harbour"})
            return books.read_text()

        host = {"name": "host", "version": "1"}
        ask("initialize", protocolVersion="2025-11-25", capabilities={"elicitation": {}}, clientInfo=host)
        say(method="notifications/initialized")
        ask("tools/call", name="book", arguments={"hotel": "Slow"})
        eventually(books_harbour, "the second hotel to be booked", 30)
        ask("tools/call", name="search", arguments={})
        if len(rooms := books.read_text().splitlines()) > 1:
            return f"two rooms stand: {rooms}"


main(scenario)
