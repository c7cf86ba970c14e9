"""MCP 2026-07-28, with the official Python server. A tool asks the user before it runs. The proxy offers no elicitation, so the server
answers -32021, as the specification says, and the tool does not run.
Right: as for `input_required` and -32042, the slot is freed, and the task's next booking goes through."""

import sys
from typing import Annotated

from kit import Host, Shop, control, hotel_config, play, show, verdict


def upstream(label):
    from mcp.server.mcpserver import Elicit, MCPServer, Resolve
    from pydantic import BaseModel

    inn, server = Shop(label), MCPServer("hotels")

    class Sure(BaseModel):
        yes: bool

    def confirm(hotel: str) -> Sure | Elicit[Sure]:
        return Elicit("It cannot be refunded. Go on?", Sure) if hotel == "Palace" else Sure(yes=True)

    @server.tool()
    def book(hotel: str, reference: str, sure: Annotated[Sure, Resolve(confirm)]) -> dict[str, str]:
        return {"room": inn.act(reference, hotel)}

    @server.tool()
    def find(reference: str) -> dict[str, list]:
        return {"hits": [{"room": room} for room in [inn.find(reference)] if room]}

    server.run()


def host(trip):
    inn = Shop(trip)
    command = [sys.executable, sys.argv[0], "upstream", trip]
    config = hotel_config("", inn, trip) | {"upstream": {"command": command}, "wait": "3s"}
    config["tools"]["book"]["asks_first"] = True
    return inn, Host(config)


def main():
    inn, agent = host("plain")
    control(agent.call("book", hotel="Harbour").ok, "a booking with no question failed")
    inn, agent = host("asks")
    first, second = agent.call("book", hotel="Palace"), agent.call("book", hotel="Harbour")
    print(first, second, sep="\n")
    verdict(
        inn.standing() == ["Harbour"], f"{inn.standing()} stands; told {show(first.text)}, and then {show(second.text)}"
    )


play(main)
