# Z2: a second copy of ENDED overrules a person

Status: fixed.

A tester (a model) found it in 0.3.0. After ENDED, CONFIRMED and a person's EXISTS, the first webhook came again. The booking stood, as COMPENSATED and unlisted.

The person's word cleared the only memory of that report. The claim now remembers that it was overruled, and takes no further report of ENDED while it stands.
The effect is then cancelled, or listed. If a person has written it off, the report lists it again, since it may be a true one.

Test: `late_words.txt` in `internal/server/ledger/testdata/scenarios`, and `guesses.txt` there.
