# LD1: a failed refund is unlisted by a call that was under way

Status: fixed.

Simulator seeds 7130343, 7131027, 7134039 and 7145649 found it. A refund of 80 failed while another of 30 was granted but not yet committed.
The commit took the sale off the list, so nobody learned that the customer was still owed 80.

**Cause.** A part copied its sale's doubts at its grant only. It now takes them over at its commit too.

Test: `failed_meanwhile.txt` among the ledger's scenarios.
