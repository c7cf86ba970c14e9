"""An operator ends a retention period, lengthens a late-call bound and makes a key. All three nodes are then killed at once, and their sound folders are salvaged.
The restored cluster must have those acknowledged changes, as the nodes themselves have after a restart. --control waits 3 s before the kill."""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from rig import CONTROL, Lab, check, main, must


def settings(cluster):
    api = cluster.api()
    return dict(
        bounds={p.name: p.late_call_bound_ms for p in api.call("Review/ListProviders").providers or []},
        keys={k.name: bool(k.revoked) for k in api.call("Admin/ListKeys")["keys"] if not k.name.startswith("first")},
        retention=must(cluster, "retention", "show"),
    )


def once(binary, folder):
    old = Lab(binary, certs=True)
    old.found(partitions=3)
    old.new_key("leaked", "default")
    must(old, "retention", "set", "30d", "--yes")
    must(old, "provider", "set", "inn", "--late-call-bound", "2s")
    time.sleep(3)
    must(old, "key", "revoke", "leaked")
    must(old, "provider", "set", "inn", "--late-call-bound", "30m")
    old.new_key("new", "default")
    must(old, "retention", "set", "none")
    time.sleep(3 * CONTROL)
    old.kill()
    done = subprocess.run(
        [binary, "salvage", "--to", folder, *[node.data for node in old.nodes]], capture_output=True, text=True
    )
    print(done.stdout, done.stderr)
    check(done.returncode == 0, "salvage failed")
    old.start()
    old.await_whole()
    wanted = settings(old)
    old.__exit__()
    with Lab(binary, certs=True) as new:
        new.start()
        new.meet()
        must(new, "restore", "--from", folder, "--unsigned")
        got = settings(new)
    return "; ".join(
        f"{name}: the nodes have {wanted[name]!r}, and the salvage {got[name]!r}"
        for name in wanted
        if got[name] != wanted[name]
    )


def scenario(binary):
    for n in range(4):
        if wrong := once(binary, binary.parent / f"salvaged-{n}"):
            return f"in try {n + 1}: {wrong}"


main(scenario)
