"""TypeScript, Vercel adapter. An attempt books a room and a charge that needs it, and fails. The retry's model keeps
both with `keep_effect`. Nothing has gone, and it fills the tool's optional list with `[]`, as models do. A later
step cancels the room.

Right: that step cannot finish over the charge, or the charge is listed. `--control`: the model leaves the list
out."""

from lib.rig import CONTROL, main


def scenario(rig):
    rig.cluster()
    provider = rig.provider()
    rig.ts("serve").wait_for("serving")
    ended = rig.ts("keep_empty", "absent" if CONTROL else "empty").wait_for("ended")
    made, listed = [entry["what"] for entry in provider.standing()], "trip" in rig.cli("claims")
    return (
        made == ["payment"] and "result" in ended and not listed,
        f"the providers hold {made}, listed: {listed}, and the cancelling step ended with {ended}",
    )


main(scenario)
