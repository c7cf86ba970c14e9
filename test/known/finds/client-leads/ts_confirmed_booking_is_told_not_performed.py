"""TypeScript: a hotel books, and its webhook is reported as confirmed while the call is still open. The call then
throws `Declined`, as on the refusal of a second send. The ledger's answer to that `Fail` says FOUND. The agent books
a flat if it is told `not_performed`.

Right: the caller gets the room, which the ledger knows to exist, or an error other than `not_performed`; or the room
is cancelled. `--control`: the hotel really declines, and there is no webhook."""

from lib.sdks import CONTROL, main


def scenario(rig):
    rig.cluster()
    provider = rig.provider()
    worker = rig.ts("leads", "confirmed", *["control"] * CONTROL)
    ended, told = worker.wait_for("hotel", 60), worker.wait_for("told")["told"]
    stands = [entry["what"] for entry in provider.standing()]
    print("listed for a person:", rig.cli("claims").strip())
    return (
        told == "not_performed" and "Harbour" in stands,
        f"the call was told {told}; the step ended with {ended}; what stands: {stands}",
    )


main(scenario)
