"""MCP proxy: when its host has died, the next progress notification kills the proxy with SIGPIPE, and the call's
answer is lost.

The hotel cannot be asked, so it has no check. It books, and reports progress for two seconds before it answers. The
host dies in that time, which closes both of the proxy's pipes. Nobody signals the proxy. A new host then repeats the
call.

Right: a call that was sent is left to end and is recorded (mcp.md, What the agent sees), so the repeat is handed the
room, and nothing waits for a person. In the control the host asks for no progress."""

import json
import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import hotel
import rig


def scenario():
    with rig.Cluster() as cluster:
        books, file = cluster.folder / "books.db", cluster.folder / "hotel.json"
        config, wanted = hotel.config(books, providers={"hotel": {}}), {"hotel": "slow", "guest": "ada"}
        file.write_text(json.dumps(config))
        proxy = cluster.spawn(
            [cluster.binary, "mcp", "--config", file, "--addr", cluster.addr],
            env={**os.environ, "TRIP_ID": "9"},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
        )

        def say(**message):
            print(json.dumps({"jsonrpc": "2.0", **message}), file=proxy.stdin, flush=True)

        say(
            id=1,
            method="initialize",
            params={
                "protocolVersion": "2025-11-25",
                "capabilities": {},
                "clientInfo": {"name": "host", "version": "1"},
            },
        )
        rig.need(proxy.stdout.readline(), "the proxy did not start")
        say(method="notifications/initialized")
        say(
            id=2,
            method="tools/call",
            params={"name": "book", "arguments": wanted, "_meta": {} if rig.CONTROL else {"progressToken": 1}},
        )
        rig.need(rig.until(lambda: hotel.standing(books), 20), "nothing was booked")
        proxy.stdin.close()
        proxy.stdout.close()
        code = proxy.wait(60)
        answer = rig.Host(cluster, config, env={"TRIP_ID": "9"}).call("book", **wanted)
        listed = cluster.listed()
        print(f"the proxy exited with {code}. The repeat: {rig.text(answer)}")
        if not rig.succeeded(answer) or listed or len(hotel.standing(books)) != 1:
            return (
                f"the books have {hotel.standing(books)}, the repeat was refused, and {len(listed)} claim "
                "waits for a person"
            )


rig.main(scenario)
