"""YU3. A provider has no check and the default `ask`, and nobody serves it. A worker is paused for 8 s inside its tool, which then raises Declined.

Right, by the table in plain-effects.md: the retry sends the mail. Wrong: the ledger has the decline, and the claim waits for a person.
With --control the provider is served.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import kit

import os
import subprocess


def scenario():
    kit.python_sdk()
    import intentledger as il

    kit.start_cluster()
    ledger, post = il.Ledger(), il.Provider("post")
    ledger.set_provider(post)
    if kit.CONTROL:
        ledger.serve(post)

    def refused(grant):
        subprocess.run(f"kill -STOP {os.getpid()}; sleep 8; kill -CONT {os.getpid()}", shell=True)
        raise il.Declined("the connection was refused")

    for tool in refused, lambda grant: "sent":
        try:
            print(
                ledger.run(
                    "A",
                    "mail",
                    lambda a: a.perform(il.Intent("mail"), tool, provider="post", request={"to": "ann"}) and "done",
                    patience=5,
                    lease=3,
                )
            )
            return False, "the retry has sent the mail"
        except il.LedgerError as error:
            print(repr(error)[:250])
    listed = subprocess.run([kit.BINARY, "claims"], capture_output=True, text=True).stdout
    assert "IN_DOUBT" in listed, "the retry failed for another reason"
    return True, listed


kit.main(scenario)
