# Z2: a second copy of ENDED overrules a person

Status: fixed.

A tester (a model) found it in 0.3.0. After ENDED, CONFIRMED and a person's EXISTS, the first webhook came again. The booking stood, as COMPENSATED and unlisted.

The person's word cleared the only memory of that report. The claim now remembers that it was overruled, and takes no further report of ENDED while it stands.
A true one is lost that way, but the cancellation is safe to make, and a person can still settle it.

Test: `late_words.txt` in `internal/server/ledger/testdata/scenarios`.
