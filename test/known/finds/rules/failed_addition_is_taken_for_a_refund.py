"""A charge of 400 gets an extra of 30, and then a refund that is claimed as 80 and turns out to be 70. The extra
fails, and a person corrects the total from 360 to 330.

Right: the refunds are 70, so the room is priced at 330. In the control the refund is claimed as 70."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import rig

LODGING = [dict(intent=dict(kind="lodging"))]


def scenario(control):
    with rig.cluster() as (_nodes, api):
        task = rig.new_id()
        attempt = api.begin(task, "book")
        api.book(attempt, "lodging", amount=400)
        parts = [api.book(attempt, "payment", amount=400, needs=LODGING)]
        for claimed, actual in (430, 430), (360 if control else 350, 360):
            follows = dict(token=parts[-1], how="SUCCESSION_AMEND")
            parts.append(
                api.grant(attempt, "payment", amount=claimed, request=rig.b64(b"%d" % actual), follows=follows)
            )
            api.must("Commit", attempt=attempt, token=parts[-1], receipt=rig.b64(b"ok"), amount=actual)
        api.must("Finish", attempt=attempt)
        api.must("Report", token=parts[1], outcome="REPORT_ENDED")
        api.by_hand(task, parts[2], "EXISTS", corrects=rig.b64(b"ok"), amount=330)
        api.by_hand(task, parts[2], "KEPT")
        dry = api.claim(api.begin(task, "pay"), "payment", needs=LODGING, dry=dict(needs_only=True))
        price = 400 - int(dry.get("refunded", 0))
        return price != 330, f"the room of 400, less the refund of 70, is priced at {price}"


rig.main(__doc__, scenario)
