"""Go: a hotel books, and its receipt has over 1 MiB. The worker books a flat if `Perform` gives `ErrInvalid`, whose
comment says that nothing changed.

Right: the check runs, and the caller gets the room, or an error that is not `ErrInvalid`. `--control`: the receipt
has 1 KB."""

from lib.sdks import CONTROL, main


def scenario(rig):
    rig.cluster()
    provider = rig.provider()
    rig.go("serve").wait_for("serving")
    worker = rig.go("voucher", 1000 if CONTROL else 1 << 20)
    ended, told = worker.wait_for("stay", 120), worker.wait_for("told")
    stands = [entry["what"] for entry in provider.standing()]
    print("listed for a person:", rig.cli("claims").strip())
    return told[
        "invalid"
    ] and "Harbour" in stands, f"Perform gave {told['error']!r}; the step ended with {ended}; what stands: {stands}"


main(scenario)
