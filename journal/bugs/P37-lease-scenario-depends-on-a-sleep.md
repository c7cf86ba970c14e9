# P37: the scenario of the lease's last check depends on a sleep

Status: fixed.

It failed once under load, for a developer (a model). The scenario slept for 500 ms and then froze its driver, trusting that the claim had reached the ledger. If it had not, nothing was granted, and no claim fell in doubt.
With no sleep it fails in that way at once. The product was right.

The claim now replaces an effect, and the harness freezes the driver once it is asked to cancel that. It holds the cancellation until then.

Test: "the lease is checked just before sending" in `fencing.txt`.
