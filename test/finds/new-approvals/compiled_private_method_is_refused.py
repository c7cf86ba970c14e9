#!/usr/bin/env python3
"""A TypeScript request is of a class whose data is all public, and which checks it in a #private method. The program is
compiled for ES2020.

Right: the room is booked. In the control it is compiled for ES2022, which keeps the method as it is."""

import subprocess

from kit import CONTROL, main

PROGRAM = """
import { connect, outcome, say, send } from "./kit.mjs";

class Stay {
  constructor(public trip: string, public nights: number) { this.#check(); }
  #check() { if (this.nights < 1) throw new RangeError("no nights"); }
}

const request = new Stay("trip", 2);
const call = (grant) => send(request, grant);
const effect = { provider: "hotel", intent: { kind: "lodging" }, purpose: "book", amount: 300, request, call };
const work = async (attempt) => (await attempt.perform(effect)).receipt;
say("ended", await outcome((await connect()).run({ task: "trip", step: "book" }, work)));
"""


def scenario(rig):
    rig.ts("kit").stop()
    app, target = rig.cluster.folder / "ts", "es2022" if CONTROL else "es2020"
    (app / "stay.mts").write_text(PROGRAM)
    tsc = app / "node_modules/intentledger/node_modules/.bin/tsc"
    subprocess.run([tsc, "--noCheck", "--module", "nodenext", "--target", target, "stay.mts"], cwd=app, check=True)
    if not (ended := rig.ts("stay").expect("ended"))["ok"]:
        return f"the call is refused: {ended['error']}"


main(scenario)
