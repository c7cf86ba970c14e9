"""Claude Agent SDK, with no adapter: one `ClaudeSDKClient` serves a conversation, with a protected tool in its in-process MCP server. The client connects
during the first request. Each request is a step, with `allow_undone=False`, and refunds another return. The second is delivered twice.
A scripted transport stands in for the CLI and the model. The control makes a new client for each request.
Right: two refunds. Or the second step is refused, so that it can be run again."""

import asyncio
import itertools
import json

import intentledger as il
from claude_agent_sdk import ClaudeAgentOptions, ClaudeSDKClient, Transport, create_sdk_mcp_server, tool

from kit import Shop, control, name, play, refused, serving, show, verdict


class Scripted(Transport):
    """For each prompt it calls the tool once, and answers with what the tool said."""

    def __init__(self):
        self.out, self.answers, self.ids, self.greeted = asyncio.Queue(), asyncio.Queue(), itertools.count(1), False

    async def connect(self):
        pass

    close = end_input = connect

    def is_ready(self):
        return True

    async def read_messages(self):
        while True:
            yield await self.out.get()

    async def write(self, data):
        message = json.loads(data)
        if message["type"] == "control_request":
            reply = {"subtype": "success", "request_id": message["request_id"], "response": {}}
            self.out.put_nowait({"type": "control_response", "response": reply})
        elif message["type"] == "control_response":
            self.answers.put_nowait(message["response"]["response"]["mcp_response"])
        else:
            self.turn = asyncio.create_task(self.answer(message["message"]["content"]))

    async def ask(self, method, **params):
        id = next(self.ids)
        message = {"jsonrpc": "2.0", "method": method, "params": params} | (
            {} if "notifications" in method else {"id": id}
        )
        request = {"subtype": "mcp_message", "server_name": "shop", "message": message}
        self.out.put_nowait({"type": "control_request", "request_id": str(id), "request": request})
        return await self.answers.get()

    async def answer(self, prompt):
        if not self.greeted:
            await self.ask(
                "initialize", protocolVersion="2025-06-18", capabilities={}, clientInfo={"name": "cli", "version": "1"}
            )
            self.greeted = await self.ask("notifications/initialized")
        reply = await self.ask("tools/call", name="refund", arguments={"return_id": prompt})
        text = reply["result"]["content"][0]["text"] if "result" in reply else str(reply)
        usual = dict(subtype="success", duration_ms=1, duration_api_ms=1, is_error=False, num_turns=1, session_id="1")
        self.out.put_nowait({"type": "result", "result": text, **usual})


async def scenario(label, keeps_client):
    bank, clients = Shop(label), []
    serving(bank.provider())

    @tool("refund", "Refund a return.", {"return_id": str})
    @il.protect(
        provider=bank.name, intent=lambda args: il.Intent("refund", args["return_id"]), amount=80, name="refund"
    )
    async def refund(grant, args):
        return {"content": [{"type": "text", "text": bank.act(grant.token, args["return_id"], 80)}]}

    async def handle(prompt, fresh):
        if fresh or not clients:
            options = ClaudeAgentOptions(mcp_servers={"shop": create_sdk_mcp_server("shop", tools=[refund])})
            clients.append(ClaudeSDKClient(options, transport=Scripted()))
            await clients[-1].connect()
        await clients[-1].query(prompt)
        return [message async for message in clients[-1].receive_response()][-1].result

    async with il.AsyncLedger() as ledger:
        told = []
        for prompt, fresh in ("return-1", True), ("return-2", not keeps_client), ("return-2", True):
            run = ledger.run(name(label), prompt, lambda _: handle(prompt, fresh), allow_undone=False)
            told += await asyncio.gather(run, return_exceptions=True)
        return bank.ever(), told, (await ledger.get_task(name(label))).open


def main():
    async def both():
        made, told, _ = await scenario("fresh", False)
        control(made == ["return-1", "return-2"], f"with a client for each request: {made}, told {told}")
        made, told, listed = await scenario("kept", True)
        finding = f"refunded {made}; the second request got {show(told[1])}, and with a new client {show(told[2])}; listed {listed}"
        verdict(made == ["return-1", "return-2"] and (told[1] == "return-2" or refused(told[1])), finding)

    asyncio.run(both())


play(main)
