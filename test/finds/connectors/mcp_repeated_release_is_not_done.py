#!/usr/bin/env python3
"""A hold is released through the MCP proxy, and a retry repeats that call exactly.

The control repeats a capture."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from rig import CONTROL, Host, main
from shop import mcp_config


def scenario(rig):
    first = Host(rig, mcp_config(), "9")
    first.must("harbour_book", guest="ann", hotel="Harbour", check_in="2030-05-03", check_out="2030-05-06", cents=300)
    sale = first.must("authorize", guest="ann", cents=500)["id"]
    tool, arguments = ("capture", {"id": sale, "cents": 300}) if CONTROL else ("release", {"id": sale})
    first.must(tool, **arguments)
    ok, text = Host(rig, mcp_config(), "9").call(tool, **arguments)
    if not ok:
        return f"the {tool} was made, and its exact repeat is told: {text}"


main(scenario)
