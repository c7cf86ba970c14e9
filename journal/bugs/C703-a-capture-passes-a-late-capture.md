# C703: a capture passes a late capture

Status: fixed.

A model tester found it on real nodes. A late capture of 300 stood beside a hold of 500 with another of 100. The entries had 400 held, and a capture of 400 was granted.

**Cause.** The fix of R604 counted only what a late part gives back.

**Fix.** Follow-ups are judged by the totals with every late part, a release is told what is left, and entries take a late capture off the hold.

**Test.** `late_parts.txt` among the ledger's scenarios.
