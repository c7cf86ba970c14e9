"""At a provider that needs tokens, a Python tool returns "needs a manager" without reading its token or calling.

Right: the claim is not committed, or is listed for a person. Wrong: the ledger shows a charge that was never made.
--control: the tool raises."""

from pathlib import Path

from lib.rig import CONTROL, Lab, check, main, run_with_sdk

PROGRAM = f"""
import contextlib
import intentledger as il


def pay(grant):
    print("the tool ran")
    if {CONTROL}:
        raise PermissionError("needs a manager")
    return "needs a manager"


with il.Ledger() as ledger, contextlib.suppress(PermissionError, il.LedgerError):
    ledger.run("trip", "pay", lambda attempt: attempt.perform(il.Intent("payment"), pay, provider="bank", amount=5000))
"""


def scenario(binary):
    with Lab(binary) as cluster:
        api = cluster.found(partitions=1)
        api.set_provider(name="bank", needs_token=True)
        check(run_with_sdk(Path.cwd(), cluster, PROGRAM), "the tool did not run")
        if (effects := api.effects("trip")) and not api.call("GetTask", task="trip").open:
            return f"a charge of {effects[0].claim.amount} that was never made is committed, and not listed"


main(scenario)
