"""TypeScript, Vercel adapter. The user wants one weekend. The tool books the Harbour, and returns a receipt that
JSON cannot hold: it refers to itself. The model books another weekend only if it is told "Not done".

Right: one room stands. After a failure that is no decline, the caller gets the effect if it happened; ending the run
is fine too. `--control`: the receipt is plain."""

from lib.rig import CONTROL, main


def scenario(rig):
    rig.cluster()
    provider = rig.provider()
    rig.ts("serve").wait_for("serving")
    worker = rig.ts("bad_receipt", "number" if CONTROL else "circular")
    ended = worker.wait_for("ended", 60)
    print("the model heard:", worker.all("heard")[-1]["heard"])
    print("listed for a person:", rig.cli("claims").strip())
    rooms = [entry["hotel"] for entry in provider.standing()]
    return len(rooms) > 1, f"rooms that stand: {rooms}; the run ended with {ended}"


main(scenario)
