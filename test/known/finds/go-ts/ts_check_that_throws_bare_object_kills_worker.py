"""TypeScript. A provider's check fails once, and throws its API's answer as `querystring.parse` gave it: an object
with no prototype.

Right: that counts as unknown, the check comes again, and the worker lives. `--control`: it throws a plain copy of
that object."""

from lib.rig import CONTROL, main


def scenario(rig):
    rig.cluster()
    worker = rig.ts("odd_error", "plain" if CONTROL else "parsed")
    worker.wait_for("set")
    if ended := worker.wait_for("ended", needed=False):
        return False, f"the step ended with {ended}"
    return (
        True,
        f"the worker exited with {worker.process.wait(10)}: {[line for line in worker.text if 'Error' in line]}",
    )


main(scenario)
