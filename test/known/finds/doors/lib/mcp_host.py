"""An agent's host, which speaks MCP to a program on its standard input and output."""

import itertools
import json
import subprocess
import sys

from .rig import LIB, need

SERVER = [sys.executable, str(LIB / "hotel_server.py")]


def proxy(rig, config, *flags):
    path = rig.folder / "proxy.json"
    path.write_text(json.dumps({"upstream": {"command": SERVER}, **config}))
    return [rig.binary, "mcp", "--config", path, "--addr", rig.addr, *flags]


class Host:
    def __init__(self, rig, argv):
        self.log, self.ids = rig.folder / "proxy.log", itertools.count(1)
        with open(self.log, "ab") as log:
            self.process = rig.spawn(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True)

    def greet(self):
        self.ask(
            "initialize",
            {"protocolVersion": "2025-11-25", "capabilities": {}, "clientInfo": {"name": "host", "version": "1"}},
        )
        self.process.stdin.write(json.dumps({"jsonrpc": "2.0", "method": "notifications/initialized"}) + "\n")

    def ask(self, method, *each):
        """Sends one request for each set of parameters, all at once, and returns the answers in order."""
        requests = [{"jsonrpc": "2.0", "id": next(self.ids), "method": method, "params": params} for params in each]
        self.process.stdin.write("".join(json.dumps(request) + "\n" for request in requests))
        self.process.stdin.flush()
        answers = {}
        while len(answers) < len(requests):
            line = self.process.stdout.readline()
            need(line, f"the program ended: {self.log.read_text()[-800:]}")
            if "method" not in (message := json.loads(line)):
                answers[message["id"]] = message
        return [answers[request["id"]] for request in requests]

    def close(self):
        self.process.stdin.close()
        self.process.wait(20)
