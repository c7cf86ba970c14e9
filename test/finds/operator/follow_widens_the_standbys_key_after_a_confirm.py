"""O512, which is T203 again. A key is narrowed, and the standby has that. The first cluster's folders are put back from before,
and its keys are confirmed. `follow` is started again by its service. The standby's key must stay narrow through a promotion.
--control: the keys of the first cluster are not confirmed."""

import shutil
import subprocess

from lib.moves import CONTROL, Cluster, Refused, main, new_id


def story(lab):
    lab.secure()
    first = Cluster(lab, "a").init().shop()
    key = first.cli("key", "create", "vendor", "--role", "agent", "--allow", "claim", "--namespace", "default").stdout
    follow = (second := Cluster(lab, "b").stand_by(first)).follow(first)
    first.stop()
    for i in range(3):
        shutil.copytree(first.folder(i), lab.dir / f"copy{i}")
    first.start()
    first.whole().cli("key", "narrow", "vendor", "--allow", "claim:hotel")
    first.book("trip")
    second.await_copy()
    first.cut_power()
    follow.kill()
    for i in range(3):
        shutil.rmtree(first.folder(i))
        shutil.copytree(lab.dir / f"copy{i}", first.folder(i))
    first.start(flags=["--restored"])
    first.whole()
    if not CONTROL:
        first.tool("key", "confirm", "--all")
    try:
        second.tool("standby", "follow", "--from", first.addr, "--spool", lab.dir, timeout=30)
    except subprocess.TimeoutExpired:
        return "follow goes on as if nothing were lost"
    first.kill()
    print(second.promote().stdout)
    second.tool("key", "confirm", "--all")
    second.release()
    second.tool("audit")
    try:
        begun = second.call("Ledger/Begin", {"task": "other", "step": "pay", "attemptId": new_id()}, key=key)
        claim = {"attempt": begun["attempt"], "claimId": new_id(), "intent": {"kind": "payment"}, "provider": "bank"}
        second.call("Ledger/Claim", claim, key=key)
        return "follow has undone a narrowing at the standby, from before the promotion's time, and dropped its audit record"
    except Refused as refusal:
        print(refusal)


main(story)
