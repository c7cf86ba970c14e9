#!/usr/bin/env python3
"""Through the proxy, an agent holds 500, captures 300 for its room, and refunds 20 of that. It then captures 50 for the
minibar from the same hold, whose refund still stands.

Right: the capture goes, and 330 is paid. In the control there is no refund."""

from kit import CONTROL, Host, check, main, shop


def scenario(rig):
    config = shop.mcp_config()
    for name, like in ("hold", "charge"), ("capture", "refund"):
        shop.TOOLS[name], config["tools"][name] = shop.TOOLS[like], config["tools"][like] | {"purpose": name}
    host = Host(rig, config, "trip")
    host.call("book", guest="trip", hotel="Inn", check_in="2030-05-01", check_out="2030-05-03", cents=300)
    host.call("hold", guest="trip", cents=500)
    check(host.call("capture", id="S2", key="room", cents=300)[0], "the room was not paid")
    check(CONTROL or host.call("refund", id="S2", key="noise", cents=20)[0], "nothing was refunded")
    is_done, text = host.call("capture", id="S2", key="minibar", cents=50)
    if not is_done:
        return f"the capture is refused: {text}"


main(scenario)
