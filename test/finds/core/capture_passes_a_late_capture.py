"""C703. A capture of 300 from a hold of 500 shows only after its bound, and after another of 100. A person keeps it.
A step then asks to capture 400.

Right: that is refused, since 100 is held, and the entries say so. In the control the first capture is committed in time."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, encoded, gist
from story import PAY, main, token


def scenario(t):
    t.own_provider(late_call_bound_ms=500)
    t.step("hold", PAY, 500, "HOLD")
    t.begin("capture")
    late = t.grant(PAY, 300, "CAPTURE", key="room")
    if CONTROL:
        t.commit(late)
    else:
        t.act("Fail", token=late)
        t.soon(lambda: t.work("CHECK", "ABSENT"), "VOID")
    t.make(PAY, 100, "CAPTURE", key="bar")
    t.finish()
    if not CONTROL:
        t.due(t.report(late, "CONFIRMED", receipt=encoded('{"id":"cp_1"}')), "ok")
        t.say(late, "KEPT")
    before = t.money()
    t.begin("capture more")
    if gist(answer := t.claim(PAY, 400, "CAPTURE", key="flight")) == "granted":
        t.commit(token(answer))
    words = f"paid and held: {before}; a capture of 400 is {gist(answer)}; then {t.money()}; listed: {t.listed()}"
    return t.money() != [400, 100], words


main(scenario)
