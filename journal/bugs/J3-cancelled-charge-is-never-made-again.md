# J3: A step cancels a charge and dies, and its retry finishes unpaid

Status: open.

The project's own journal or manual admitted this, and a model that read them listed it. A step swaps a paid room, is refused as UNFOUNDED, cancels the charge, and dies
before its new one. The retry repeats the swap and finishes. The room stands unpaid, and nothing is listed.

The ledger cannot tell that cancellation from a step's wish to do without the charge. Only a replacement says that more is to come; see
[half-done-changes.md](../half-done-changes.md). The retry is now [told what was cancelled](FA13-retry-is-not-told-what-was-cancelled.md), but nothing makes it act on
that.

No fix was tried. A retry that inherits a cancelled charge whose needs stand could be refused as UNMET until it pays, or repeats the cancel.

[cancelled_charge_is_never_made_again.py](../../test/known/finds/admitted/cancelled_charge_is_never_made_again.py) shows it on real nodes. It passes if the step dies
before the cancel.
