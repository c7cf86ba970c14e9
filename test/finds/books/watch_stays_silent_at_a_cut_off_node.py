"""`watch --webhook` has the addresses of all three nodes. The one that it reads from is cut off from its peers.

The other two go on committing. The control kills that node instead.
"""

import time

from lib import cables, hook, rig

SECONDS = 60


def trial(cluster):
    links = cables.Cables(cluster)
    operator = cluster.start(flags=links.flags).key("deploy", "operator", "travel")
    operator.call("SetProvider", name="bank")
    cluster.command("feed", "--keep", "1h", key=operator.secret)
    receiver = hook.Receiver(cluster)
    with (cluster.folder / "watch.log").open("w") as log:
        watch = receiver.watch(operator.secret, stderr=log)

    def charge(task):
        operator.call(
            "Import",
            at=1,
            task=task,
            provider="bank",
            intent={"kind": "payment"},
            amount=100,
            receipt=rig.b64("ok"),
            note="paid",
        )

    charge("before")
    rig.until(lambda: receiver.books.paid() == 100 and "REPLAYED" in receiver.books.marks, "the first event")
    cluster.kill(0) if rig.CONTROL else links.cut.add(0)
    for n in range(20):
        charge(f"trip-{n}")
    began = time.monotonic()
    while receiver.books.paid() != 2100 and time.monotonic() - began < SECONDS and watch.poll() is None:
        time.sleep(0.2)
    elsewhere = cluster.command("watch", "--once", "--json", key=operator.secret).count('"trip-')
    print(
        f"a new watch with the same addresses gets {elsewhere} of them; the running one said {(cluster.folder / 'watch.log').read_text()[:200]!r}"
    )
    posted = receiver.books.paid() // 100 - 1
    return (
        posted != 20 and watch.poll() is None,
        f"{posted} of 20 committed charges were posted after {time.monotonic() - began:.0f} s",
    )


rig.main(trial)
