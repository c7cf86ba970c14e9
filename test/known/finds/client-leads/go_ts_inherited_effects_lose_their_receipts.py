"""Go, and TypeScript: a step buys 20 tickets, each with a receipt of 1 MB that holds a code and a PDF, and is
killed. The retry keeps what it inherits, and finishes with the codes.

Right: 20 codes, or an error. protocol.md admits that `inherited` is cut at 16 MiB, but the SDKs neither fetch the
rest nor say so. `--control`: the receipts have 100 KB."""

import json

from lib.sdks import CONTROL, Broken, main


def scenario(rig):
    rig.cluster()
    rig.provider()
    rig.go("serve").wait_for("serving")
    size, lost = 100_000 if CONTROL else 1_000_000, {}
    for sdk, start in {"go": lambda: rig.go("tickets", size), "ts": lambda: rig.ts("leads", "inherit", size)}.items():
        if start().process.wait(60) != -9:
            raise Broken("the first attempt did not get to its end")
        told = start().wait_for("tickets", 60)
        if told.get("error"):
            print(sdk, told)
            continue
        codes = json.loads(told["result"]) if sdk == "go" else told["result"]
        if missing := 20 - sum(map(bool, codes)):
            lost[sdk] = missing
    return bool(lost), f"codes that are missing from the finished step's result, of 20: {lost}"


main(scenario)
