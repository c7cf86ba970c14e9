"""MCP proxy: a tool returns one of two models. The official Python server then sends the model as its text, and
{"result": model} as its structured content, and so does this mock. `pending` names a path, which mcp.md looks for "in the
structured content, or else in the text as JSON". The hotel has only put the guest on its list, and the agent then pays, with `needs`.
Right: the card is not charged. A proxy that refuses the file is fine."""

import json

from kit import Host, McpServer, Shop, control, hotel_config, play, show, verdict

MODELS = [{"type": "object", "properties": {"status": {"const": status}}} for status in ("booked", "waiting")]
WRAPPER = {"type": "object", "properties": {"result": {"anyOf": MODELS}}, "required": ["result"]}


class Wrapping(McpServer):
    def reply(self, message):
        status, body = super().reply(message)
        if not body or "result" not in (answer := json.loads(body)):
            return status, body
        result = answer["result"]
        if message["method"] == "tools/list":
            next(tool for tool in result["tools"] if tool["name"] == "book")["outputSchema"] = WRAPPER
        elif message["method"] == "tools/call" and message["params"]["name"] == "book":
            result["structuredContent"] = {"result": json.loads(result["content"][0]["text"])}
        return status, json.dumps(answer).encode()


def scenario(trip, server, hotel):
    inn, bank, records = Shop(f"{trip}-inn"), Shop(f"{trip}-bank"), {}

    def book(hotel, reference):
        records[reference] = (
            {"status": "waiting"} if hotel == "Palace" else {"status": "booked", "room": inn.act(reference, hotel)}
        )
        return records[reference]

    tools = {"book": book, "find": lambda reference: {"hits": [records[reference]] if reference in records else []}}
    tools["pay"] = lambda cents, reference: {"status": bank.act(reference, "charged", int(cents))}
    config = hotel_config(server(tools).url, inn, trip)
    config["tools"]["book"]["pending"] = [{"path": "status", "equals": "waiting"}]
    config["providers"][inn.name]["check"]["pending"] = [{"path": "hits.0.status", "equals": "waiting"}]
    config["providers"][inn.name]["check"]["confirmed"] = [{"path": "hits.0.status", "equals": "booked"}]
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
    told = host.call("book", hotel=hotel).text, host.call("pay", cents="300").text
    return inn.standing(), bank.cents(), told


def main():
    rooms, cents, told = scenario("free", McpServer, "Harbour")
    control((rooms, cents) == (["Harbour"], 300), f"a free room gave {rooms}, {cents}, {show(told)}")
    rooms, cents, told = scenario("listed", Wrapping, "Palace")
    verdict(cents == 0, f"booked {rooms}, charged {cents}; told {show(told)}")


play(main)
