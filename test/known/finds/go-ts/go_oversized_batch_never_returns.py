"""Go. A payroll step gives `PerformAll` 50,000 payouts, far past the limit of 100. The process runs other steps
meanwhile, one after another, with leases of 1 s.

Right: `PerformAll` is ErrInvalid at once, as for any request past the ledger's limits. `--control`: the batch has
40,000."""

from lib.rig import CONTROL, main


def scenario(rig):
    rig.cluster()
    rig.provider()
    rig.go("serve").wait_for("serving")
    worker = rig.go("payroll", 40_000 if CONTROL else 50_000)
    ended = worker.wait_for("ended", 40, needed=False)
    others = worker.all("bystander")
    failed = [other["error"] for other in others if other["error"]]
    print(
        f"other steps: {len(others)} ended, the slowest in "
        f"{max((other['ms'] for other in others), default=0)} ms, {len(failed)} failed {failed[:2]}"
    )
    return (
        not ended,
        f"PerformAll ended with {ended}"
        if ended
        else "PerformAll had not returned after 40 s, with a patience of 5 s and a sound cluster",
    )


main(scenario)
