"""TypeScript. A one-shot program books a room with a tool whose `provider` has a check, as in the manual, and has
nothing more to do. Other workers leave five claims a second in doubt at that provider, whose check takes 2 s. No
other process serves it just then.

Right: the finished program exits without `close()`, here within 40 s. `--control`: nobody else leaves a claim in
doubt."""

from lib.rig import CONTROL, main, until


def scenario(rig):
    rig.cluster()
    rig.provider()
    rig.build_go()
    rig.ts("one_shot", "set").wait_for("set")
    if not CONTROL:
        rig.go("doubts").wait_for("busy")
    program = rig.ts("one_shot", "book")
    program.wait_for("finished")
    exited = until(lambda: program.process.poll() is not None, 40)
    return not exited, "the program has exited" if exited else "40 s after its last line, the program still runs"


main(scenario)
