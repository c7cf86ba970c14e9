#!/usr/bin/env python3
"""Eight sub-agents list a trip of 110 effects, while two namespaces make plain bookings. Nothing fails.
Right: every answer is about the caller's own task, no token is given twice, and no node dies. The control's trip has 90 effects."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parents[1] / "checks" / "blackbox"))
import harness


def run(*argv, **options):
    return subprocess.run(argv, check=True, stdout=subprocess.PIPE, text=True, timeout=200, **options).stdout.strip()


def build(folder):
    overlay = folder / "overlay.json"
    overlay.write_text(
        json.dumps({"Replace": {str(Path.cwd() / "cmd/tenants/main.go"): str(HERE / "lib/tenants.go.txt")}})
    )
    run("go", "build", "-overlay", overlay, "-o", folder / "tenants", "./cmd/tenants")
    if built := os.environ.get("BLACKBOX_BUILT"):
        shutil.copy(Path(built, "intentledger"), folder)
    else:
        run("go", "build", "-o", folder / "intentledger", "./cmd/intentledger")
    return folder / "intentledger"


def main(folder, nodes):
    binary, base = build(folder), harness.free_ports(10)
    addrs = [f"127.0.0.1:{base + 2 * n}" for n in range(3)]
    run(binary, "certs", "--dir", folder / "certs", "127.0.0.1")
    for n, addr in enumerate(addrs):
        argv = [binary, "node", "--data", folder / f"n{n}", "--name", f"n{n}", "--rack", f"r{n}", "--listen", addr]
        argv += ["--join", ",".join(addrs), "--certs", folder / "certs/nodes/127.0.0.1"]
        nodes.append(subprocess.Popen(argv, stderr=(folder / f"n{n}.log").open("w")))
    env = os.environ | {"INTENTLEDGER_ADDR": addrs[0], "INTENTLEDGER_CA": str(folder / "certs/ca.crt")}
    env["INTENTLEDGER_KEY"] = (folder / "certs/first.key").read_text().strip()

    def have_met():
        done = subprocess.run([binary, "status"], env=env, capture_output=True, text=True)
        return all(addr in done.stdout + done.stderr for addr in addrs)

    harness.eventually(have_met, "the nodes to meet", 60)
    run(binary, "init", env=env)
    for tenant in "ab":
        env[f"KEY_{tenant}"] = run(
            binary, "key", "create", f"tenant-{tenant}", "--role", "operator", "--namespace", tenant, env=env
        )
    seen = json.loads(run(folder / "tenants", ",".join(addrs), "90" if "--control" in sys.argv else "110", env=env))
    counts = seen["counts"]
    if dead := [n for n, node in enumerate(nodes) if node.poll() is not None]:
        counts["nodes_died"] = len(dead)
        print(
            *[
                line
                for line in (folder / f"n{dead[0]}.log").read_text().splitlines()
                if "panic" in line or "fatal" in line
            ][:2]
        )
    harness.check(counts.get("claims_seen", 0) > 1000 or dead, f"too little was done: {counts}")
    wrong = set(counts) != {"claims_seen"}
    print("BUG:" if wrong else "right:", counts, seen["sample"])
    return int(wrong)


if __name__ == "__main__":
    started = []
    with tempfile.TemporaryDirectory() as scratch:
        try:
            status = main(Path(scratch), started)
        except Exception:
            traceback.print_exc()
            status = 2
        finally:
            for process in started:
                process.kill()
                process.wait()
    sys.exit(status)
