# LE4: a reopened step books a room, and its cancelled charge is not listed

Status: fixed.

test/model found it in 0.6.0 with seed 5007209. A step cancelled its charge and was later reopened. The last room ended, the step booked another, and nothing was listed.

**Cause.** A charge with nothing to pay for was remembered only while the step that cancelled it kept its place in the order. A reopening gives it another.

**Fix.** A charge is wanted until somebody chooses to do without it. See [lineages.md](../lineages.md).

Test: `wanted.txt` among the ledger's scenarios.
