# U710: a declined swap in doubt locks out an addition

Status: fixed.

A model tester found it on real nodes. A swap was under way at the backup, and was declined. It stayed in doubt, so a later addition to the old room was refused, and made again.

**Cause.** The fix of U707 let only another sale end a sale in doubt.

**Fix.** So does a later follow-up of the sale that holds its slot.
A declined follow-up whose sale is then only cancelled and replaced stays in doubt. That task is listed.

**Test.** U710 in `verdicts.txt`, and `test/finds/new-limits/declined_swap_in_doubt_locks_out_an_addition.py`.
