"""TypeScript, Vercel adapter. A payment's input schema turns dollars into cents with zod's `transform`. In one turn
the model books a room, which needs an approval, and pays 120 dollars. The run pauses, the room is approved, and the
run resumes.

Right: the card is charged 12,000 cents, or nothing. `--control`: the room needs no approval."""

from lib.rig import CONTROL, Broken, main


def scenario(rig):
    rig.cluster()
    provider = rig.provider()
    rig.ts("serve").wait_for("serving")
    ended = rig.ts("transform", "none" if CONTROL else "approval").wait_for("ended")
    charges = [entry["cents"] for entry in provider.standing(what="charge")]
    if CONTROL and not charges:
        raise Broken(f"nothing was charged: {ended}")
    return charges not in (
        [],
        [12000],
    ), f"the model asked for 120 dollars, the card was charged {charges} cents, and the run ended with {ended}"


main(scenario)
