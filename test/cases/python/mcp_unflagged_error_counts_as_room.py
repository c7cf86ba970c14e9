"""MCP proxy, with entries like those of mcp.md. A booking fails, and the server says so in plain text
without `isError`, as many do. That answer has no `id` for the cancel to read, and the hotel's search has nothing.
The agent then pays, with `needs`, and repeats the booking.
Right: no charge without a room, and the repeat books or is an error."""

import json

from kit import Host, McpServer, Shop, control, hotel_config, play, show, verdict


class Unflagged(McpServer):
    def reply(self, message):
        try:
            return super().reply(message)
        except RuntimeError as error:
            result = {"content": [{"type": "text", "text": f"Error: {error}"}]}
            return 200, json.dumps({"jsonrpc": "2.0", "id": message["id"], "result": result}).encode()


def scenario(trip, failures):
    inn, bank = Shop(f"{trip}-inn"), Shop(f"{trip}-bank")

    def record(reference):
        return {"id": reference, "room": inn.find(reference)}

    def book(hotel, reference):
        if failures:
            raise RuntimeError(failures.pop())
        inn.act(reference, hotel)
        return record(reference)

    def cancel(id):
        inn.undo(id)
        return {"status": "cancelled"}

    tools = {
        "book": book,
        "cancel": cancel,
        "find": lambda reference: {"hits": [record(reference)] if inn.find(reference) else []},
    }
    tools["pay"] = lambda cents, reference: {"status": bank.act(reference, "charged", int(cents))}
    config = hotel_config(Unflagged(tools).url, inn, trip) | {"wait": "5s"}
    cancelled = [{"path": "status", "equals": "cancelled"}]
    config["providers"][inn.name]["cancel"] = {
        "tool": "cancel",
        "arguments": {"id": "{result.id}"},
        "cancelled": cancelled,
    }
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
    host.call("book", hotel="Harbour")
    host.call("pay", cents="300")
    repeat = host.call("book", hotel="Harbour")
    return inn.standing(), bank.cents(), repeat


def main():
    rooms, cents, repeat = scenario("sound", [])
    control(
        (rooms, cents, repeat.ok) == (["Harbour"], 300, True),
        f"a sound booking gave {rooms}, {cents}, {show(repeat.text)}",
    )
    rooms, cents, repeat = scenario("failing", ["the rates could not be loaded"])
    right = rooms == ["Harbour"] or not (rooms or cents or repeat.ok)
    verdict(right, f"booked {rooms}, charged {cents}; of the repeat, told {show(repeat.text)}")


play(main)
