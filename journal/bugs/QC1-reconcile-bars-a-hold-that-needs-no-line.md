# QC1: `reconcile --bar-before` bars a hold that needs no line

Status: fixed.

A bank made a hold of 500, and left it off the statement since it moved no money. The hold was barred, so its retry held the card again. So was a call whose line `--skip` had left out.

**Fix.** A call that moves no money is barred only if the statement shows others like it. A skipped line that names a sale keeps all that sale's calls from being barred.

Test: the cases of `TestVerdicts` with `bar`.
