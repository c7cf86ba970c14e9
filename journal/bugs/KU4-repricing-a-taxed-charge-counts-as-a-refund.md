# KU4: repricing a taxed charge counts as a refund

Status: fixed.

A tester (a model) found it in 0.6.0. A room was corrected from 300 to 280, and its charge amended from 330 to 308. That recorded a refund of 22.

**Cause.** Only a total equal to the needs' price was taken for a new price. [Q16](Q16-repricing-counts-as-a-refund.md) left this.

**Fix.** A caller states `add` or `refund`. With no purpose, an amendment that names needs which have got cheaper is no refund. One that names none is unclear, and a charge that rests on it is listed.

**Test.** `guesses.txt` in `internal/server/ledger/testdata/scenarios`.
