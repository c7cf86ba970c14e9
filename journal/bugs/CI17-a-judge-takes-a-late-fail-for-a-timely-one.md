# CI17: a judge takes the repeat of a late Fail for a timely one

Status: fixed.

Seed 51000000171 failed once other changes had moved its timing. A redirected mail's `Fail` was held up until its lease had run out, so the mail was assumed. The `Fail` then listed it as CONTRADICTED, as it should.

**Cause.** That answer was lost, and its repeat succeeded. The judge took any success for proof that the `Fail` had come in time.

**Fix.** It accepts the assumption only if that answer shows it as made by no attempt, and listed.

**Test.** That seed, which CI runs.
