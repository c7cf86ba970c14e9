"""A step's first attempt is handed an imported room, and dies. Its retry, a new run, is interrupted before it claims
anything, and resumes. It then books other nights beside the import, which that run has never accounted for.

Right: DRIFT. In the control the retry is not interrupted."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import rig


def scenario(control):
    with rig.cluster() as (_nodes, api):
        task, room = rig.new_id(), dict(provider="inn", amount=400, request=rig.b64(b"room"))
        intent = dict(kind="lodging", span={"from": 1, "to": 3})
        api.must("Review/Import", task=task, note="n", intent=intent, receipt=rig.b64(b"old"), **room)
        if rig.why(handed := api.claim(api.begin(task, "book"), "lodging", span=(1, 3), **room)) or handed.get(
            "granted"
        ):
            raise rig.RigBroke(str(handed))
        retry = api.must("Begin", task=task, step="book", attempt_id=rig.new_id(), lease_ms=rig.HOUR_MS, takeover=True)
        attempt = retry["attempt"]
        if not control:
            api.must("Release", attempt=attempt)
            attempt = api.begin(task, "book", resumes=retry["view"])
        answer = api.claim(attempt, "lodging", span=(3, 5), **room)
        return bool(answer.get("granted")), f"the claim for other nights is {rig.why(answer) or 'granted'}"


rig.main(__doc__, scenario)
