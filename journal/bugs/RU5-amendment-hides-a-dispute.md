# RU5: an amendment that changes nothing hides a dispute

Status: fixed.

Seed 8170896 of test/model found it. A part of a room ended while another amendment, of the same amount and nights, was under way. Once that was committed, the step could finish without being told. The room was listed as DISPUTED.

**Cause.** The dispute passes to the amendment, and the base then looked unchanged. A provider's change to an amended part now stays in force.

Test: `rare.txt` among the ledger's scenarios.
