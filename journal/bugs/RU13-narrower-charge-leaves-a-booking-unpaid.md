# RU13: a narrower charge leaves a booking unpaid and unlisted

Status: fixed.

An independent tester (a model) found it. A charge for a room and a flight was replaced by one for the room. The flight stood unpaid, and nothing was listed.

**Cause.** Any charge in its place ended the old one's listing. The new one is now listed while a booking that it dropped has no charge. To keep the old one wanted would have passed its refunds on twice.

Test: `basis.txt` among the ledger's scenarios.
