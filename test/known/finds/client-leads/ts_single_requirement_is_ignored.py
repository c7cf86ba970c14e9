"""TypeScript, from plain JavaScript: `requires` is one intent, and not a list of one. The model apologizes, and
books nothing. The job is then run again, with a model that would book.

Right: the first run throws `unmet` or `invalid`, and the second books. `--control`: `requires` is a list."""

from lib.sdks import CONTROL, main


def scenario(rig):
    rig.cluster()
    provider = rig.provider()
    worker = rig.ts("leads", "requires", *["control"] * CONTROL)
    worker.wait_for("over")
    first, second = worker.all("hotel")
    return (
        "error" not in first,
        f"the first run ended with {first}, and the second with {second}; rooms: {len(provider.standing())}",
    )


main(scenario)
