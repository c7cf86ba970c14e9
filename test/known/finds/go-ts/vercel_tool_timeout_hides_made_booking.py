"""TypeScript, Vercel adapter, with the AI SDK's `timeout: { toolMs }`. The user wants one weekend. The Harbour
books, and answers too late. The model tries another weekend, unless it is given a receipt or is told not to try an
alternative.

Right: one room stands. The model gets the effect once it is checked, or is told that the outcome is open, or the run
throws. `--control`: the same timeout is the tool's own."""

from lib.rig import CONTROL, main


def scenario(rig):
    rig.cluster()
    provider = rig.provider()
    rig.ts("serve").wait_for("serving")
    worker = rig.ts("tool_timeout", "tool" if CONTROL else "sdk")
    ended = worker.wait_for("ended", 60)
    print("the model heard:", worker.all("heard")[-1]["heard"])
    print("listed for a person:", rig.cli("claims").strip())
    rooms = [entry["hotel"] for entry in provider.standing()]
    return len(rooms) > 1, f"rooms that stand: {rooms}; the run ended with {ended}"


main(scenario)
