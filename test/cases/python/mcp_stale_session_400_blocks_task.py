"""MCP proxy: the server has forgotten its sessions. It turns the old one away before any tool runs, but with HTTP 400 in
place of 404, as the official Python server once did. It does so to any request in that session. The agent asks again.
Right: as after a 404, one booking, which the agent gets without waiting for the provider's bound. The host may restart
the proxy. A 400 in a live session still proves nothing."""

import json
import time
import uuid

from kit import Host, McpHandler, McpServer, Shop, control, hotel_config, hotel_tools, play, show, verdict


class Sessions(McpHandler):
    session = None

    def handle_message(self, message):
        if message.get("method") == "initialize":
            self.session = uuid.uuid4().hex
            self.server.sessions.add(self.session)
        elif (session := self.headers["Mcp-Session-Id"]) and session not in self.server.sessions:
            return self.refuse(None, "no such session")
        try:
            super().handle_message(message)
        except RuntimeError as error:
            self.refuse(message["id"], str(error))

    def refuse(self, id, why):
        self.answer(400, json.dumps({"jsonrpc": "2.0", "id": id, "error": {"code": -32000, "message": why}}).encode())

    def end_headers(self):
        if self.session:
            self.send_header("Mcp-Session-Id", self.session)
        super().end_headers()


def world(trip):
    inn = Shop(trip)

    def book(hotel, reference):
        room = inn.act(reference, hotel)
        if hotel == "Palace":
            raise RuntimeError("the confirmation could not be mailed")
        return {"room": room}

    server = McpServer(hotel_tools(inn) | {"book": book}, handler=Sessions)
    server.sessions = set()
    return inn, server, Host(hotel_config(server.url, inn, trip) | {"wait": "10s"})


def main():
    inn, _, host = world("live")
    host.call("book", hotel="Palace")
    got = host.insist("book", hotel="Palace")
    control(
        got.shows("Palace") and inn.ever() == ["Palace"],
        f"a 400 after a booking left {inn.ever()}; told {show(got.text)}",
    )
    host.proxy.kill()

    inn, server, host = world("forgotten")
    time.sleep(1)  # The proxy has finished its start.
    server.sessions.clear()
    got = host.insist("book", hotel="Harbour")
    verdict(got.shows("Harbour") and inn.ever() == ["Harbour"], f"booked {inn.ever()}; told {show(got.text)}")


play(main)
