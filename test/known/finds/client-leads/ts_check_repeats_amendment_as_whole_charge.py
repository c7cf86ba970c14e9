"""TypeScript: a card is charged 300. Another step amends the charge to a total of 220, a refund of 80. As in
typescript-sdk.md, the call sends the new total less `amended.at(-1)?.amount ?? 0`, and `idempotentCheck` has the
same function as its `repeat`. That function looks for the chain in every argument that it is given. The amendment's
first send never reaches the bank, so the check repeats it.

Right: the card has paid 220, since an amendment "shows the whole chain to its call, check and cancel". It is right
too if the change fails and 300 stays. `--control`: the first send arrives."""

from lib.sdks import CONTROL, Broken, main


def scenario(rig):
    rig.cluster()
    provider = rig.provider()
    worker = rig.ts("leads", "difference", 220, *["control"] * CONTROL)
    totals, told = worker.wait_for("totals", 60), worker.wait_for("change")
    if CONTROL and "error" in told:
        raise Broken(f"the ordinary path failed: {told}")
    cents = [entry["cents"] for entry in provider.standing()]
    print("listed for a person:", rig.cli("claims").strip())
    return sum(cents) != (
        300 if "error" in told else 220
    ), f"the change ended with {told}; the bank has {cents}, and the ledger {totals}"


main(scenario)
