# MN8: a second charge under one token goes unseen

Status: fixed.

A tester (a model) found it in 0.6.0. A statement had two charges of 300 with one token and two ids. Both reports were accepted.

**Cause.** Reports were compared only by their amounts.

**Fix.** A claim keeps a hash of the first reported id, and is listed at another. The answer's receipt is not compared, since webhooks often carry another object.

**Test.** `guesses.txt` in `internal/server/ledger/testdata/scenarios`.
