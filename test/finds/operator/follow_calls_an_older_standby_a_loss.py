"""O524: the first cluster is upgraded from 0.7.0 before its standby, while sales are imported.

Right: `follow` asks for the standby's upgrade, and the standby goes on after it. Wrong: it says that writes were lost,
and advises `--restored`. --control: the standby is upgraded first."""

import contextlib
import signal
import subprocess
import time

from lib.moves import CONTROL, Cluster, Refused, earlier_release, main, terms, wait_for

RELAYS = 7  # Each has its own race between the directory and the logs.


def story(lab):
    new, lab.program = lab.program, earlier_release(lab)
    first = Cluster(lab, "a").init(9).shop()
    second = Cluster(lab, "b").stand_by(first)
    lab.program = new
    tasks = []

    def import_for(seconds):
        """From level 6 on a history has an import's time, which 0.7.0 cannot read."""
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            tasks.append(f"trip-{len(tasks)}")
            sale = {"task": tasks[-1], "intent": {"kind": "payment"}, "provider": "bank", "amount": 300}
            with contextlib.suppress(Refused):
                first.once("Review/Import", sale | {"terms": terms("charge"), "madeAtMs": 1_700_000_000_000})

    def upgrade_standby():
        second.kill(how=signal.SIGTERM)
        second.start()
        wait_for(lambda: second.level() == 6, "level 6")

    argv = [new, "standby", "follow", "--from", ",".join(first.addrs), "--addr", ",".join(second.addrs)]
    relays = []
    try:
        for _ in range(RELAYS):
            relays.append(subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True))
            time.sleep(1 / RELAYS)
        second.await_copy()
        if CONTROL:
            upgrade_standby()
        first.roll(new, 0, 1)
        first.kill(2, how=signal.SIGTERM)
        first.start(2)
        while first.level() < 6:
            import_for(3)
        wait_for(lambda: CONTROL or all(relay.poll() for relay in relays), "follow to end")
    finally:
        for relay in relays:
            relay.kill()
    print(said := "".join(relay.communicate()[0] for relay in relays))
    if "has lost writes" in said:
        return "follow says that writes were lost, and none was"
    paid = [first.paid(task) for task in tasks]
    upgrade_standby()
    second.switch_from(first)
    if [second.paid(task) for task in tasks] != paid:
        return "the trips have paid other sums after the switch"


main(story)
