"""MCP proxy, with the official Python server. A tool that returns its JSON as a `str` has that as its text, and
{"result": "..."} as its structured content. `declined` names a path, which mcp.md looks for "in the structured content,
or else in the text as JSON". The hotel is sold out, and the agent then pays, with `needs`.
Right: the card is not charged. A proxy that refuses the file is fine."""

import json
import sys

from kit import Host, Shop, control, hotel_config, play, show, verdict


def upstream(trip, form):
    from mcp.server.mcpserver import MCPServer

    inn, bank, server = Shop(f"{trip}-inn"), Shop(f"{trip}-bank"), MCPServer("hotels")

    def as_fields(hotel: str, reference: str) -> dict[str, str]:
        return {"status": "sold_out"} if hotel == "Palace" else {"status": "booked", "room": inn.act(reference, hotel)}

    def as_text(hotel: str, reference: str) -> str:
        return json.dumps(as_fields(hotel, reference))

    server.tool(name="book")(as_text if form == "text" else as_fields)

    @server.tool()
    def pay(cents: int, reference: str) -> dict[str, str]:
        return {"status": bank.act(reference, "charged", cents)}

    @server.tool()
    def find(reference: str) -> dict[str, list]:
        return {"hits": [{"room": room} for room in [inn.find(reference)] if room]}

    server.run()


def scenario(trip, form, hotel):
    inn, bank = Shop(f"{trip}-inn"), Shop(f"{trip}-bank")
    config = hotel_config("", inn, trip) | {
        "upstream": {"command": [sys.executable, sys.argv[0], "upstream", trip, form]}
    }
    config["tools"]["book"]["declined"] = [{"path": "status", "equals": "sold_out"}]
    config["tools"]["pay"] = {
        "provider": bank.name,
        "kind": "payment",
        "purpose": "charge",
        "amount": "{args.cents}",
        "decimals": 0,
        "currency": "usd",
        "done": [{"path": "status", "equals": "charged"}],
        "token": "reference",
        "needs": [{"kind": "lodging"}],
    }
    config["providers"][bank.name] = {}
    host = Host(config)
    told = host.call("book", hotel=hotel).text, host.call("pay", cents=300).text
    return inn.standing(), bank.cents(), told


def main():
    rooms, cents, told = scenario("free", "fields", "Harbour")
    control((rooms, cents) == (["Harbour"], 300), f"a free room gave {rooms}, {cents}, {show(told)}")
    rooms, cents, told = scenario("full", "text", "Palace")
    verdict(cents == 0, f"booked {rooms}, charged {cents}; told {show(told)}")


play(main)
