# MN7: a retry is handed a smaller top-up

Status: fixed.

A tester (a model) found it in 0.6.0. A step raised a charge to 600 and failed. Its retry added a room, asked for 900, was handed the 600, and finished.

**Cause.** An equal request was a repeat at any total, unless the attempt had taken a need away. An added need did not count.

**Fix.** A rise is no repeat once its charge is unfounded and the total is another. It is granted at the price of its needs, and is otherwise DRIFT.

**Test.** `guesses.txt` in `internal/server/ledger/testdata/scenarios`.
