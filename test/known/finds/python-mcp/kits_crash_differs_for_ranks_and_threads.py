"""Python testing kit: two ways in which its crash does not end as a real kill does. Each agent runs under both.

listed    The agent names its step after its choice, gives it a rank, and dies after the commit. After a real kill
          the orphaned room is listed as STEP_DIED. The kit sends a Release, after which it is not.
thread    A blocking agent calls its tool on a thread, under a timeout, and saves its progress in a `finally`.
          The kit halts only that thread, so the `finally` runs during the retry.

Right: equal outcomes. In the control both sides are real kills."""

import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import rig

rig.with_sdk()
import intentledger as il
from intentledger import testing
from intentledger.testing import _node

_node._free_port_pair = lambda: rig.ports(2)  # Only to keep to this run's ports.
DIES = "--die" in sys.argv


def listed(ledger, choice, folder):
    def work(attempt):
        attempt.perform(il.Intent(choice), lambda grant: grant.token, provider="shop")
        if DIES:
            os.kill(os.getpid(), signal.SIGKILL)

    ledger.run("trip", choice, work, lease=1, rank=1)


def thread(ledger, choice, folder):
    def call(grant):
        return os.kill(os.getpid(), signal.SIGKILL) if grant.token and DIES else "a room"

    def run(attempt):
        try:
            ThreadPoolExecutor().submit(attempt.perform, il.Intent("lodging"), call, provider="shop").result(0.5)
        finally:
            (folder / f"saved-by-{choice}").touch()

    time.sleep(1 if choice == "second" else 0)  # Its model thinks.
    ledger.run("trip", "book", run, lease=1)


def outcome(cluster, agent, point, real):
    folder = cluster.folder / f"{agent.__name__}-{time.time()}"
    folder.mkdir()
    with testing.LocalLedger() as local:
        local.fake_provider("shop")
        if real:
            argv = [sys.executable, sys.argv[0], "--die", agent.__name__, local.address, folder]
            rig.need(cluster.spawn(argv).wait() == -signal.SIGKILL, "the agent was not killed")
            time.sleep(2)
            agent(local.ledger, "second", folder)
        else:
            local.crash_and_retry(lambda ledger, choice: agent(ledger, choice, folder), "first", "second", at=point)
            time.sleep(2)
        return [c.loose_ends for c in local.ledger.get_task("trip").open], sorted(os.listdir(folder))


def scenario():
    wrong = []
    with rig.Cluster() as cluster:
        os.environ["INTENTLEDGER_BIN"] = str(cluster.binary)
        for agent, point in (listed, "after_commit"), (thread, "after_call"):
            real, kit = outcome(cluster, agent, point, True), outcome(cluster, agent, point, rig.CONTROL)
            if real != kit:
                wrong.append(f"{agent.__name__}: after a real kill {real}, under the kit {kit}")
    return "; ".join(wrong)


globals()[sys.argv[2]](il.Ledger(sys.argv[3]), "first", Path(sys.argv[4])) if DIES else rig.main(scenario)
