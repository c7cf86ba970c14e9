"""One node of a secured cluster stops. The others then revoke a key, end the retention period, and add a provider, and a backup has all of that.
They are lost. `salvage` is given the stopped node's folder and the backup. Its result must not lack what the backup has.
--control stops that node after the changes."""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from rig import CONTROL, Lab, Refused, check, fleet, main, must


def scenario(binary):
    old, folder = Lab(binary, certs=True), binary.parent
    api, survivor = old.found(partitions=3), old.nodes[2]
    leaked = old.new_key("leaked", "default")
    must(old, "provider", "set", "inn", "--late-call-bound", "2s")
    must(old, "retention", "set", "20s", "--yes")
    time.sleep(3)
    if not CONTROL:
        old.stop(survivor)
    must(old, "retention", "set", "none")
    must(old, "provider", "set", "inn", "--late-call-bound", "30m")
    must(old, "provider", "set", "bank")
    print(must(old, "key", "revoke", "leaked"))
    api = old.api(nodes=old.nodes[:2])
    api.book(api.begin("trip").attempt, fleet.room("ann"), finish=True)
    must(old, "backup", "--to", folder / "backup")
    time.sleep(3)
    old.stop(*old.nodes[: 3 if CONTROL else 2])

    done = subprocess.run(
        [binary, "salvage", "--to", folder / "salvaged", survivor.data, folder / "backup"],
        capture_output=True,
        text=True,
    )
    print(done.stdout, done.stderr)
    check((folder / "salvaged" / "backup.json").exists(), "salvage made no backup")
    new = Lab(binary, certs=True)
    new.start()
    new.meet()
    must(new, "restore", "--from", folder / "salvaged", "--unsigned")
    must(new, "key", "confirm", "--all")
    must(new, "release-hold", "--accept-data-loss")
    for command in ("key", "list"), ("provider", "list"):
        must(new, *command, show=True)

    api, wrong = new.api(), []
    check(api.effects("trip"), "the backup's task was not salvaged")
    if not isinstance(new.api(leaked).answer("Begin", task="other", step="s", attempt_id="a"), Refused):
        wrong.append("the revoked key begins attempts")
    providers = {p.name: p for p in api.call("Review/ListProviders").providers}
    if "bank" not in providers:
        wrong.append("the provider bank is gone")
    if int(providers["inn"].late_call_bound_ms) != 1_800_000:
        wrong.append(f"the late-call bound is back at {providers['inn'].late_call_bound_ms} ms")
    for _ in range(45):
        time.sleep(1)
        if isinstance(answer := api.answer("ListEffects", task="trip"), Refused):
            wrong.append(f"a task made after `retention set none` was erased ({answer.why})")
            break
    return "; ".join(wrong)


main(scenario)
