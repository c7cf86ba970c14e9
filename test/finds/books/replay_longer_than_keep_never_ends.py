"""A new reader never goes away, but its replay takes longer than --keep. Meanwhile the namespace has ten charges a second.

The receiver takes 0.4 s for a post, so it could keep up with 50 times that load. The control has --keep 1h.
"""

import itertools
import threading
import time

from lib import hook, rig

STORED, SECONDS = 10_000, 100


def trial(cluster):
    operator = cluster.start().key("deploy", "operator", "travel")
    operator.call("SetProvider", name="bank")

    def record(task):
        operator.call(
            "Import",
            task=task,
            provider="bank",
            intent={"kind": "payment"},
            amount=100,
            receipt=rig.b64("ok"),
            note="moved in",
        )

    def trickle():
        for n in itertools.count():
            record(f"new-{n}")
            time.sleep(0.1)

    rig.each(record, [f"old-{n}" for n in range(STORED)])
    cluster.command("feed", "--keep", "1h" if rig.CONTROL else "10s", key=operator.secret)
    threading.Thread(target=trickle, daemon=True).start()
    receiver = hook.Receiver(cluster, before_answer=lambda: time.sleep(0.4))
    books, began = receiver.books, time.monotonic()
    with (cluster.folder / "watch.log").open("w") as log:
        watch = receiver.watch(operator.secret, stderr=log)
    while "REPLAYED" not in books.marks and time.monotonic() - began < SECONDS and watch.poll() is None:
        time.sleep(0.2)
    old, said = (
        sum(name[0].startswith("old-") for name in list(books.entries)),
        (cluster.folder / "watch.log").read_text(),
    )
    print(books.marks, f"watch said {said!r}")
    stuck = "REPLAYED" not in books.marks and watch.poll() is None
    return (
        stuck,
        f"after {time.monotonic() - began:.0f} s the reader has {old} of {STORED} stored entries, and {books.marks.count('EXPIRED')} replays began anew",
    )


rig.main(trial)
