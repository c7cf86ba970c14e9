# K62: a refund that has failed still counts after its correction

Status: fixed.

A tester (a model) found it in 0.5.0, and 0.4.0 has it too. The first of two refunds failed, and a person corrected the total. The next charge was 450 for 530.

**Cause.** A correction recounted only the last part, which cannot give back less than nothing.

**Fix.** A part that ends leaves the totals at once. An earlier fix, which shared the correction out among the parts, caused [K123](K123-correction-rewrites-a-listed-effect.md) and [K124](K124-second-correction-takes-a-good-refund-back.md).

**Test.** `put_right.txt` in `internal/server/ledger/testdata/scenarios`.
