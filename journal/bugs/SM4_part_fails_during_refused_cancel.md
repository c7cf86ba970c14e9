# SM4: a part fails during a cancellation that is then refused

Status: fixed.

A refund of 80 from 300 fails while its charge is CANCELLING, and the bank then answers KEPT. The ledger had the right 300, but listed it as CANCEL_UNPROVEN, and told a person to undo the rest.
Nothing said that the refund was owed. Seeds 14823 and 15758 of the simulator found it.

**Cause.** A part that fails during a cancellation marks that as unproven, in place of PART_FAILED. KEPT left the mark.

**Fix.** A KEPT that has undone nothing turns the mark into PART_FAILED, as if the part had failed afterwards.

**Test.** The last scenario of `failed_parts.txt`.
