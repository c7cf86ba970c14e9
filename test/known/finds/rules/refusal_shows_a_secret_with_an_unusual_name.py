"""The advice of a refusal quotes a secret whose field has a name that the ledger does not know.

Right: the model is not shown it. In the control the field is named `password`."""

import json
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import rig


def scenario(control):
    with rig.cluster() as (_nodes, api):
        attempt = api.begin(rig.new_id(), "book")
        request = json.dumps({"password" if control else "magic_words": "open sesame"}).encode()
        api.book(attempt, "lodging", request=rig.b64(request))
        advice = api.claim(attempt, "lodging", request=rig.b64(b"another"), if_differs="IF_DIFFERS_KEEP")["advice"]
        return "open sesame" in advice, advice.replace("\n", " ")


rig.main(__doc__, scenario)
