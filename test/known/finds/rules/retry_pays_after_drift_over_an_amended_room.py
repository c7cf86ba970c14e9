"""A step books a room and stops. Another step amends the room to the same amount and nights, as a capture does.
The first step's retry asks for other nights, is refused, and pays.

Right: the payment is DRIFT too. In the control the room is not amended."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import rig


def scenario(control):
    with rig.cluster() as (_nodes, api):
        task = rig.new_id()
        attempt = api.begin(task, "book")
        room = api.book(attempt, "lodging", span=(1, 3), amount=400)
        api.must("Release", attempt=attempt)
        if not control:
            attempt = api.begin(task, "capture")
            api.book(attempt, "lodging", span=(1, 3), amount=400, follows=dict(token=room, how="SUCCESSION_AMEND"))
            api.must("Finish", attempt=attempt)
        attempt = api.begin(task, "book")
        if rig.why(api.claim(attempt, "lodging", span=(5, 7), amount=900, strict=True)) != "DRIFT":
            raise rig.RigBroke("the other nights are not refused")
        refusal = rig.why(api.claim(attempt, "payment", amount=900, strict=True))
        return refusal != "DRIFT", f"the payment is {refusal or 'granted'}"


rig.main(__doc__, scenario)
