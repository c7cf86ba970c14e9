"""TypeScript. A worker gives one shutdown signal to all its steps. When it aborts, Ann's job has cancelled her room
to replace it, and Bob's is making a first booking.

Right: Bob's error names no cancelled effect, least of all Ann's, with her request and receipt. `--control`: each job
has its own signal."""

from lib.rig import CONTROL, main


def scenario(rig):
    rig.cluster()
    rig.provider()
    rig.ts("serve").wait_for("serving")
    ended = rig.ts("shared_reason", "two" if CONTROL else "one").wait_for("ended")
    return ended["bob"] is not None, f"the task of `error.cancelled` in each job's error: {ended}"


main(scenario)
