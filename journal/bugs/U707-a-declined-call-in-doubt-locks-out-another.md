# U707: a declined call in doubt locks out another

Status: fixed.

A model tester found it on real nodes. A refund was under way at the backup, was declined, and was not made anew. It stayed in doubt, so the sale's next refund was refused, and made again. A declined room shut out the charge for other nights alike. The fix of U702 brought it back.

**Cause.** Only a line with the same key let a failed line end a call in doubt. An import's needs could match no claim in doubt.

**Fix.** Any later token on the sale ends it. A held ledger imports a charge beside a room in doubt if other bookings meet its needs, and lists it unless their amounts agree.
A statement that leaves pending calls out can still hide a second try of a refund, if another refund has passed that.

**Test.** U707 in `verdicts.txt`, `TestAChargeIsImportedBesideARoomInDoubt` and `test/finds/new-limits/declined_refund_in_doubt_locks_out_another.py`.
