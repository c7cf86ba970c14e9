# Z1: a refund counts by what was claimed, and not by what was refunded

Status: fixed.

A tester (a model) found it in 0.3.0. A trip that should have been priced at 350 came to 400 or 300, with nothing listed.

`refunded` was worked out once, at the amendment's grant. The grant now stores only whether taking something off is a refund, since that depends on the base as it
was then. The sum is worked out again whenever the amount changes, from level 3 on. It costs one more fact for an amendment of a charge.

Test: `late_words.txt` in `internal/server/ledger/testdata/scenarios`, and the model in `test/model`, which now runs at level 3.
