# YK12: a failed add is made good by any amount

Status: fixed.

A model tester found it. An `add` of 150 failed late. A retry added 0 under its key, and the listing went.

**Cause.** Only the key was compared.

**Fix.** The amount must be the same, or bring the total to the price.

**Test.** The scenarios in `needs_of_parts.txt`.
