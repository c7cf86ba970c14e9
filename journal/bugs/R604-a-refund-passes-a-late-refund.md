# R604: a refund passes a late refund

Status: fixed.

A model tester found it on real nodes. After a late refund of 80 from 300, one of 300 was granted.

**Cause.** A sale's total leaves such a refund out, and only a cancel was guarded.

**Fix.** A follow-up is judged by what is paid without it.

**Test.** `late_parts.txt` among the ledger's scenarios.
