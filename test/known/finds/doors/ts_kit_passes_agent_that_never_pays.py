"""TypeScript testing kit: the first run's `finish` is switched off, so the kit stages a crash that no real cluster
has.

An agent books a room with `finish`, which lets the commit finish the step. Somebody has since added a payment after
it. Under `crashAndRetry` at `after_commit` the retry runs, and pays, so the test passes. Killed at the same point on
three real nodes, the step has finished. The retry is handed the result, and nobody ever pays.

Right: the kit and the cluster end with the same books. `--control`: the effect has no `finish`."""

import os

from lib.rig import CONTROL, forget_witness, main, ports


def scenario(rig):
    rig.cluster()
    books, variant, port = rig.shop(), "plain" if CONTROL else "finish", ports(2)
    starter = rig.folder / "intentledger-on-our-ports"  # The kit picks any port, and the last flag wins.
    starter.write_text(f'#!/bin/sh\nexec "{rig.binary}" "$@" --base-port {port}\n')
    starter.chmod(0o755)
    os.environ["INTENTLEDGER_BIN"] = str(starter)
    rig.callback(forget_witness, port + 1)
    rig.ts("finishing", "kit", variant)
    rig.ts("finishing", "dies", variant, dies=True)
    rig.ts("finishing", "retry", variant)
    kit, real = ([sale["what"] for sale in books.sold(job=job)] for job in ("kit", "real"))
    seen = f"the kit ends with {kit}, and the cluster with {real}"
    print(seen)
    return seen if kit != real else None


main(scenario)
